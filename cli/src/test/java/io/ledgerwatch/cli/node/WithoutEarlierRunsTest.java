package io.ledgerwatch.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** This run's number is 7, and last night's was 5. */
class WithoutEarlierRunsTest {
  private String onMember = "7 1 2 3";
  private String onStore = onMember;
  private int reads;
  private int closed;
  private long millis;
  private final Store store =
      new WithoutEarlierRuns(new Cluster(), onStore, () -> TimeUnit.MILLISECONDS.toNanos(millis));

  @ParameterizedTest
  @CsvSource({"5 0", "5 1 2 3"})
  void aMemberThatIsRebuiltFromLastNightAnswersOnceItHasReachedThisRun(String lastNight) {
    assertThat(snapshot()).isCompleted();
    millis += 500;
    onMember = lastNight;

    assertThat(snapshot()).isCompletedExceptionally();
    assertThat(total()).isCompletedExceptionally();
    assertThat(closed).isEqualTo(2);
    onMember = onStore;
    assertThat(total()).isCompleted();
    assertThat(snapshot()).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"5 0, 5 0", ", 7 1 2 3", "7 0, 7 0", "damaged, 7 1 2 3"})
  void nothingElseIsWithheld(String members, String stores) {
    onMember = members;
    onStore = stores;

    assertThat(snapshot()).isCompleted();
  }

  @Test
  void aMemberThatAnswersAllAlongIsAskedOnce() {
    for (; millis < 2000; millis += 100) {
      assertThat(snapshot()).isCompleted();
    }

    assertThat(reads).isOne();
  }

  private CompletableFuture<Snapshots.Snapshot> snapshot() {
    return store.snapshots().orElseThrow().open("replica-1");
  }

  private CompletableFuture<OwnTotal.Answer> total() {
    return store.ownTotals().get(0).query().ask(new CompletableFuture<>());
  }

  private static LatestRows row(String mark) {
    LatestRows row = new LatestRows(1);
    row.add(mark == null ? null : mark.getBytes(UTF_8), 0, 0);
    return row;
  }

  private final class Cluster extends ForwardingStore {
    Cluster() {
      super(null);
    }

    @Override
    public CompletableFuture<LatestRows> readLatest(long[] keys) {
      return completedFuture(row(onStore));
    }

    @Override
    public Optional<Snapshots> snapshots() {
      return Optional.of(copy -> completedFuture(new View()));
    }

    @Override
    public List<OwnTotal> ownTotals() {
      OwnTotal.Answer sum = new OwnTotal.Answer("sum", 0, 1, BigDecimal.ONE, null);
      return List.of(new OwnTotal("replica-1", unwanted -> completedFuture(sum)));
    }
  }

  private final class View extends ForwardingSnapshot {
    View() {
      super(null);
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      reads++;
      Longs asked = new Longs(1);
      asked.add(keys[0]);
      return completedFuture(new Rows(0, asked, row(onMember).values()));
    }

    @Override
    public void close() {
      closed++;
    }
  }
}
