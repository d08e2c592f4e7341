package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.doctor.Doctor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the tutorial in the docs, then has the doctor examine its store with lies added. */
class TutorialIT {
  @TempDir static Path dir;
  @TempDir Path data;
  private static String output;

  @BeforeAll
  static void follow() throws Exception {
    for (String file :
        List.of("FileDb.java", "FileCopy.java", "FileAdapter.java", "plan.toml", "try.sh")) {
      Files.copy(Program.ROOT.resolve("examples/adapters/java").resolve(file), dir.resolve(file));
    }
    output =
        new Program(dir, Map.of("LEDGERWATCH", Program.ROOT.toString()), List.of("sh", "try.sh"))
            .expect(0);
  }

  @Test
  void theAdapterKeepsTheContractAndItsRunPasses() {
    assertThat(output).contains("The contract holds", "A run gets every check");
    assertThat(dir.resolve("run/report.json"))
        .content()
        .containsPattern("\"verdict\" ?: ?\"pass\"");
    assertThat(dir.resolve("bank.commits")).doesNotExist();
  }

  @Test
  void theReferenceStoreKeepsTheContract() throws Exception {
    assertThat(Program.ledgerwatch(data, Map.of(), "doctor", "--retention", "1").expect(0))
        .doesNotContain("FAILED");
  }

  @Test
  void doctorSeesVersionsThatAreOneTooHigh() {
    assertThat(
            failures(
                store ->
                    new ForwardingStore(store) {
                      @Override
                      public CompletableFuture<Commits> commit(Transactions batch) {
                        return super.commit(batch)
                            .thenApply(
                                answers -> {
                                  answers.set(0, answers.status(0), answers.version(0) + 1);
                                  return answers;
                                });
                      }
                    }))
        .contains("exact versions");
  }

  @Test
  void doctorSeesWritesThatIgnoreWhatWasRead() {
    assertThat(
            failures(
                store ->
                    new ForwardingStore(store) {
                      @Override
                      public CompletableFuture<Commits> commit(Transactions batch) {
                        return readLatest(batch.keys().toArray())
                            .thenCompose(
                                (LatestRows now) ->
                                    super.commit(
                                        new Transactions(
                                            batch.ends(),
                                            batch.keys(),
                                            now.stamps(),
                                            now.values(),
                                            batch.values())));
                      }
                    }))
        .containsExactly("conflicts", "fencing");
  }

  @Test
  void doctorSeesChainsThatAreOfferedAndRefused() {
    assertThat(
            failures(
                store ->
                    new ForwardingStore(store) {
                      @Override
                      public boolean takesChains() {
                        return true;
                      }

                      @Override
                      public CompletableFuture<Commits> commit(Transactions batch) {
                        return super.commit(batch)
                            .thenApply(
                                answers -> {
                                  if (batch.stamps().size() == 2
                                      && batch.stamps().get(1) == Transactions.CHAINED) {
                                    answers.set(1, Commits.Status.REFUSED, 0);
                                  }
                                  return answers;
                                });
                      }
                    }))
        .containsExactly("chains");
  }

  @Test
  void doctorSeesAFutureVersionCalledCollected() {
    assertThat(
            failures(
                store ->
                    new ForwardingStore(store) {
                      @Override
                      public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
                        return super.read(copy, version, keys)
                            .exceptionally(
                                failure -> {
                                  throw new StoreException(
                                      StoreException.Kind.COLLECTED, "out of range");
                                });
                      }
                    }))
        .containsExactly("not yet");
  }

  @Test
  void doctorSeesHistoryThatIncludesTheStartOfItsWindow() {
    assertThat(
            failures(
                store ->
                    new ForwardingStore(store) {
                      @Override
                      public Optional<RowHistory> history() {
                        return super.history()
                            .map(
                                real ->
                                    (copy, range, after, through, pages) ->
                                        real.changes(copy, range, after - 1, through, pages));
                      }
                    }))
        .containsExactly("history");
  }

  @Test
  void doctorSeesProgressThatOvertakesChanges() {
    assertThat(
            failures(
                store ->
                    new ForwardingStore(store) {
                      @Override
                      public Optional<ChangeStream> changeStream() {
                        return super.changeStream()
                            .map(
                                real ->
                                    (after, listener) ->
                                        real.follow(
                                            after,
                                            (changes, through) -> {
                                              listener.accept(new Changes(0), through);
                                              listener.accept(changes, through);
                                            }));
                      }
                    }))
        .containsExactly("change stream");
  }

  @Test
  void doctorSeesCollectedVersionsServedWithHoles() {
    assertThat(
            failures(
                store ->
                    new ForwardingStore(store) {
                      private volatile long floor;

                      @Override
                      public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
                        return version >= floor
                            ? super.read(copy, version, keys)
                            : super.read(copy, 0, keys)
                                .thenApply(
                                    empty -> new Rows(version, empty.keys(), empty.values()));
                      }

                      @Override
                      public Optional<Pins> pins() {
                        return Optional.of(
                            new Pins() {
                              @Override
                              public CompletableFuture<Double> pin(
                                  String name, long version, Duration lease) {
                                floor = version;
                                return CompletableFuture.completedFuture(0.0);
                              }

                              @Override
                              public CompletableFuture<Void> unpin(String name) {
                                return CompletableFuture.completedFuture(null);
                              }
                            });
                      }
                    }))
        .containsExactly("retention");
  }

  @Test
  void doctorSeesAHistoryTokenThatChangesByItself() {
    assertThat(
            failures(
                store ->
                    new ForwardingStore(store) {
                      @Override
                      public CompletableFuture<CopyState> state(String copy) {
                        return newest(copy).thenApply(at -> new CopyState("", "", "at " + at, 0));
                      }
                    }))
        .containsExactly("tokens");
  }

  private List<String> failures(UnaryOperator<Store> lie) {
    List<String> failed = new ArrayList<>();
    StoreSettings settings = new StoreSettings(List.of(data.toString()), "bank", false, Map.of());
    try (Store store =
        new AdapterLoader(List.of(dir.resolve("file-adapter.jar")))
            .adapter("file")
            .open(settings)) {
      boolean healthy =
          new Doctor(
                  lie.apply(store),
                  Style.CONDITIONAL,
                  Duration.ofSeconds(10),
                  () -> false,
                  result -> {
                    if (result.status() == Doctor.Status.FAILED) {
                      failed.add(result.check());
                    }
                  })
              .examine(Duration.ZERO, Terms.PLAIN, List.of());
      assertThat(healthy).isFalse();
    }
    return failed;
  }
}
