package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.StreamWriter.State;
import io.ledgerwatch.harness.reads.MemoryBook;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimReplyDisk;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.worker.Load.Mode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replies that the log never got: after a crash, after a seal, and from a bad disk. */
class HandInTest {
  private static final RunSpec SPEC =
      Specs.of(new Bank(1, 20_000, 2_000_000, 0.9, 5), 4, 2000, 1, 1, 1);

  private final World world = new World(1);
  private final SimStore store = new SimStore(world);
  private final SimReplyDisk disk = new SimReplyDisk();

  /** The commits that the store made after the log had failed. */
  private final List<Transfer> unlogged = new ArrayList<>();

  private MemoryLog log;
  private Workers workers;

  HandInTest() {
    store.open(SPEC.bank());
  }

  private void start(ReplyDisk on) {
    SimNode node = world.start("worker-1");
    log = new MemoryLog(node);
    workers =
        new Workers(
            SPEC,
            "worker-1",
            node,
            store.connect(node),
            log,
            on,
            new MemoryBook().open("worker-1"));
  }

  private void order(Mode mode, int seconds) {
    for (int i = 0; i < seconds * 5; i++) {
      workers.direct(new Load.Order(mode, SPEC.rate()));
      world.run(Duration.ofMillis(200));
    }
  }

  /** Runs, and makes the log fail while a batch is with the store. */
  private MemoryLog failLog(ReplyDisk on, State state) {
    start(on);
    order(Mode.RUN, 2);
    store.watch(
        new SimStore.Witness() {
          @Override
          public void decided(Transactions batch, int transaction, long version) {
            log.streams.forEach(stream -> stream.state = state);
            int slot = batch.endWrite(transaction) - 1;
            Receipt r = Objects.requireNonNull(Receipt.read(batch.values(), slot));
            long stream = Streams.ofSlotKey(batch.keys().get(slot));
            Outcome outcome = version == 0 ? Outcome.ABORTED : Outcome.COMMITTED;
            unlogged.add(
                new Transfer(
                    stream, r.sequence(), r.from(), r.to(), r.amount(), outcome, version, false));
          }
        });
    world.run(Duration.ofSeconds(1));
    assertThat(unlogged).hasSizeGreaterThan(50);
    return log;
  }

  private List<Transfer> handedIn() {
    return log.handIns.stream().flatMap(handIn -> handIn.told().stream()).toList();
  }

  /** For each stream of an earlier log, whether a hand-in covers all of its intents. */
  private List<Boolean> wholeOf(MemoryLog earlier) {
    return earlier.streams.stream()
        .map(
            stream ->
                log.handIns.stream()
                    .anyMatch(
                        handIn ->
                            handIn.stream() == stream.stream()
                                && handIn.wholeBelow() >= stream.outcomes.size()))
        .toList();
  }

  @Test
  void aRestartHandsInWhatTheLogMissedUntilTheLogHasTakenIt() {
    MemoryLog earlier = failLog(disk, State.STALLED);
    for (int restart = 0; restart < 2; restart++) {
      start(disk);
      order(Mode.PAUSE, 2);
      assertThat(handedIn()).containsAll(unlogged).hasSizeLessThan(1000);
      assertThat(wholeOf(earlier)).containsOnly(true);
      assertThat(workers.status().handingIn()).isTrue();
    }
    log.takesHandIns.complete(null);
    order(Mode.PAUSE, 2);
    assertThat(workers.status().handingIn()).isFalse();
    start(disk);
    // Only marks are left, in case the log goes back.
    assertThat(handedIn())
        .hasSizeLessThan(500)
        .allMatch(told -> told.outcome() == Outcome.COMMITTED);
    assertThat(handedIn()).contains(unlogged.get(unlogged.size() - 1));
    assertThat(log.handIns).hasSize(SPEC.workers());
  }

  @Test
  void aRestartVouchesForStreamsThatWereNeverDrawnOn() {
    start(disk);
    order(Mode.PAUSE, 1);
    MemoryLog earlier = log;
    assertThat(earlier.streams).hasSize(SPEC.workers()).allMatch(one -> one.outcomes.isEmpty());
    start(disk);
    assertThat(wholeOf(earlier)).containsOnly(true);
  }

  @Test
  void repliesThatComeAfterTheSealAreHandedIn() {
    MemoryLog sealed = failLog(disk, State.SEALED);
    assertThat(handedIn()).containsAll(unlogged);
    assertThat(wholeOf(sealed)).containsOnly(true);
    assertThat(workers.status().handingIn()).isTrue();
  }

  @Test
  void aFileFromAnotherBootIsEvidenceButNeverWhole() {
    MemoryLog earlier = failLog(disk, State.STALLED);
    disk.losePower(1);
    for (int restart = 0; restart < 2; restart++) {
      start(disk);
      assertThat(handedIn()).containsAll(unlogged);
      assertThat(wholeOf(earlier)).containsOnly(false);
    }
  }

  @Test
  void aFileThatIsDamagedAnywhereIsNeverWholeAndInventsNothing() {
    MemoryLog earlier = failLog(disk, State.STALLED);
    byte[] sound = disk.read();
    for (int at = 0; at < sound.length; at += 1 + world.random().nextInt(40)) {
      byte[] damaged = sound.clone();
      damaged[at] ^= (byte) (1 << world.random().nextInt(8));
      disk.restore(damaged);
      start(disk);
      assertThat(wholeOf(earlier)).containsOnly(false);
      assertThat(handedIn())
          .allMatch(
              told ->
                  earlier
                          .streams
                          .get(Streams.epoch(told.stream()) - 1)
                          .versions
                          .get((int) told.sequence())
                      == told.version());
    }
  }

  @Test
  void anOldFileDoesNotCoverTheIntentsInTheLog() {
    start(disk);
    order(Mode.RUN, 1);
    byte[] old = disk.read();
    order(Mode.RUN, 1);
    MemoryLog earlier = log;
    disk.restore(old);
    start(disk);
    assertThat(log.handIns).hasSize(4);
    assertThat(wholeOf(earlier)).containsOnly(false);
  }

  @Test
  void aFullDiskLeavesNoFileThatLooksWholeAndIsUsedAgainOnceItHasRoom() {
    start(disk);
    order(Mode.RUN, 1);
    disk.setFull(true);
    order(Mode.RUN, 1);
    assertThat(ReplyBook.read(disk, new Workload(SPEC.bank())))
        .hasSize(SPEC.workers())
        .allMatch(known -> known.wholeBelow() == 0 && !known.told().isEmpty());
    disk.setFull(false);
    order(Mode.RUN, 2);
    MemoryLog earlier = log;
    assertThat(earlier.count(Outcome.COMMITTED)).isGreaterThan(7500);
    start(disk);
    assertThat(wholeOf(earlier)).containsOnly(true);
  }

  @Test
  void restartsOnAFullDiskLeaveTheEarlierRepliesWhole() {
    MemoryLog earlier = failLog(disk, State.STALLED);
    List<Transfer> told = List.copyOf(unlogged);
    store.watch(new SimStore.Witness() {});
    disk.setFull(true);
    for (int restart = 0; restart < 3; restart++) {
      start(disk);
      order(Mode.RUN, 1);
      assertThat(handedIn()).containsAll(told);
      assertThat(wholeOf(earlier)).containsOnly(true);
    }
  }

  @Test
  void aRealFileThatLacksAReplyKeepsTheOthers(@TempDir Path dir) throws IOException {
    try (ReplyFile file = new ReplyFile(dir)) {
      MemoryLog earlier = failLog(file, State.STALLED);
      file.markIncomplete();
      for (int restart = 0; restart < 2; restart++) {
        start(file);
        assertThat(handedIn()).containsAll(unlogged);
        assertThat(wholeOf(earlier)).containsOnly(false);
      }
    }
  }

  @Test
  void aReplyThatComesAfterItsNodeHasStoppedLeavesTheFileAsItWas(@TempDir Path dir)
      throws IOException {
    ReplyFile file = new ReplyFile(dir);
    ReplyBook book = ReplyBook.takeOver(file);
    book.drew(List.of(new ReplyBook.Progress(1, 0, 10)));
    file.close();
    byte[] before = file.read();
    book.heard(List.of(new StreamReplies(1, 0, new long[10])));
    book.tidy();
    assertThat(dir.resolve("replies")).hasBinaryContent(before);
  }

  @Test
  void theFileDropsWhatTheLogHas() {
    ReplyBook book = ReplyBook.takeOver(disk);
    for (long first = 0; first < 5_000_000; first += 1000) {
      book.drew(List.of(new ReplyBook.Progress(1, first, first + 1000)));
      book.heard(List.of(new StreamReplies(1, first, new long[1000])));
    }
    assertThat(disk.read().length).isLessThan(5 << 20);
    assertThat(ReplyBook.takeOver(disk).entry(1).replies())
        .extracting(StreamReplies::first)
        .as("the mark when the last round was drawn, and that round")
        .containsExactly(4_998_000L, 4_999_000L);
  }

  @Test
  void aRealFileIsWholeAndACopyOfItIsNot(@TempDir Path dir) throws IOException {
    MemoryLog earlier;
    try (ReplyFile file = new ReplyFile(dir.resolve("node"))) {
      earlier = failLog(file, State.STALLED);
      start(file);
      assertThat(handedIn()).containsAll(unlogged);
      assertThat(wholeOf(earlier)).containsOnly(true);
    }
    Path copy = Files.createDirectory(dir.resolve("copy"));
    for (String name : List.of("replies", "folder-id")) {
      Files.copy(
          dir.resolve("node").resolve(name),
          copy.resolve(name),
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    try (ReplyFile file = new ReplyFile(copy)) {
      start(file);
      assertThat(handedIn()).containsAll(unlogged);
      assertThat(wholeOf(earlier)).containsOnly(false);
    }
  }
}
