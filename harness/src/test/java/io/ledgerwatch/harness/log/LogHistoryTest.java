package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.FolderId;
import io.ledgerwatch.harness.log.disk.FileDisk;
import io.ledgerwatch.harness.log.disk.LogHistory;
import io.ledgerwatch.harness.log.reader.ArchiveWait;
import io.ledgerwatch.harness.sim.engine.SimDisk;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogHistoryTest {
  private final Rig rig = new Rig();
  private final StreamWriter writer = rig.open();
  private final List<Transfer> read = new ArrayList<>();
  @TempDir Path folder;

  @Test
  void piecesAStreamTogetherAndGivesEachTransferOnce() throws IOException {
    rig.commit(writer, 50);
    rig.kill("log-1");
    rig.commit(writer, 50);
    Transfer untold = rig.commitUntold(writer);
    rig.tend(3);

    assertThat(LogHistory.read(folders(rig), read::add).trimmed()).isFalse();
    assertThat(read.subList(0, 100)).isEqualTo(rig.store.subList(0, 100));
    assertThat(read.subList(100, read.size()))
        .containsExactly(Rig.as(untold, Outcome.COMMITTED, 101, true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"never", "soon", "after the stream is retired"})
  void agreesWithTheRunsCountsWhenOneNodeAloneHoldsATail(String returns) throws IOException {
    rig.commit(writer, 5);
    rig.cut(Rig.WORKER, "log-2", "log-3");
    for (int i = 0; i < 20; i++) {
      writer.outcome(rig.draw(writer).sequence(), Outcome.ABORTED, 0);
    }
    rig.draw(writer);
    writer.sync();
    rig.run(0.1);
    rig.kill("log-1", Rig.WORKER);
    rig.tend(4);
    if (!returns.equals("soon")) {
      rig.retireClosed();
    }
    if (!returns.equals("never")) {
      rig.start("log-1");
    }
    rig.tend(4);

    Counts counts = rig.status().counts();
    assertThat(counts.aborted()).isEqualTo(returns.equals("soon") ? 21 : 0);
    LogHistory.read(folders(rig), read::add);
    assertThat(read).hasSize((int) counts.recorded());
    assertThat(read).filteredOn(one -> one.outcome() == Outcome.COMMITTED).hasSize(5);
  }

  @Test
  void givesEachTransferOfSeveralStintsOnceAndNoneThatANodeRefused() throws IOException {
    rig.commit(writer, 5);
    Transfer untold = rig.commitUntold(writer);
    rig.await(rig.keeper.settle(true));
    writer.intent(new Receipt(6, 7, 8, 9));
    rig.log.handIn(writer.stream(), List.of(), 7);
    rig.verifyFor(2);
    StreamWriter next = rig.open();
    assertThat(next.stream()).isEqualTo(writer.stream());
    rig.commit(next, 5);

    LogHistory.read(folders(rig), read::add);
    rig.store.set(5, Rig.as(untold, Outcome.COMMITTED, 6, true));
    assertThat(read).isEqualTo(rig.store);
  }

  @Test
  void tellsDamageFromATornTail() throws IOException {
    rig.commit(writer, 50);
    List<Path> folders = folders(rig);
    for (int node = 0; node < 2; node++) {
      try (FileDisk disk = new FileDisk(folders.get(node))) {
        long last = disk.segments().get(disk.segments().size() - 1);
        byte[] bytes = disk.read(last);
        bytes[node == 0 ? 9 : bytes.length - 1] ^= 1;
        disk.write(last, 0, bytes, bytes.length);
      }
    }
    LogHistory.Summary summary = LogHistory.read(folders, read::add);
    assertThat(summary.damaged()).containsExactly(folders.get(0));
    assertThat(summary.given()).isEqualTo(new Counts(50, 0, 0, 0));
  }

  @Test
  void doubtsAnAbortWithNoReplyAndListsCommitsThatOnlyAWorkerKnows() throws IOException {
    Transfer lost = rig.commitUntold(writer);
    rig.store.clear();
    rig.kill(Rig.WORKER);
    rig.tend(4);
    assertThat(LogHistory.read(folders(rig), read::add).doubtful()).isEqualTo(1);
    assertThat(read).extracting(Transfer::outcome).containsExactly(Outcome.UNKNOWN);

    Transfer unlogged = new Transfer(writer.stream(), 7, 1, 2, 3, Outcome.COMMITTED, 9, false);
    rig.await(rig.startWorker(Rig.WORKER).handIn(writer.stream(), List.of(lost, unlogged), 8));
    read.clear();
    LogHistory.Summary summary = LogHistory.read(folders(rig), read::add);
    assertThat(read).containsExactly(lost, unlogged);
    assertThat(summary.doubtful()).isZero();
    assertThat(summary.unlogged()).isEqualTo(1);
  }

  @Test
  void doubtsAnAbortWhoseReplyWasDroppedBeforeTheRecordsWentBack() throws IOException {
    rig.commitUntold(writer);
    rig.store.clear();
    rig.kill(Rig.WORKER);
    rig.tend(4);
    Transfer mark = new Transfer(writer.stream(), 7, 1, 2, 3, Outcome.COMMITTED, 9, false);
    rig.await(rig.startWorker(Rig.WORKER).handIn(writer.stream(), List.of(mark), 8));
    LogHistory.read(folders(rig), read::add);
    assertThat(read)
        .extracting(Transfer::outcome)
        .containsExactly(Outcome.UNKNOWN, Outcome.COMMITTED);
  }

  @Test
  void saysWhenOlderTransfersWereTrimmed() throws IOException {
    for (int round = 0; round < 20; round++) {
      rig.commit(writer, 30);
      rig.verify();
      rig.tend(0.5);
    }
    assertThat(LogHistory.read(folders(rig), read::add).trimmed()).isTrue();
    assertThat(read).hasSizeBetween(30, 500).isEqualTo(rig.store.subList(600 - read.size(), 600));
  }

  @Test
  void aKeptLogOutlastsEveryDiskIfTheyAreLostInTurn() throws IOException {
    Rig kept = new Rig(Specs.keepingLog(rig.spec));
    kept.commitUntold(kept.open());
    kept.tend(3);
    StreamWriter live = kept.open();
    for (String node : List.of("log-1", "log-2", "log-3", "log-1")) {
      commitAndVerify(kept, live);
      kept.wipe(node);
      commitAndVerify(kept, live);
      kept.start(node);
    }
    commitAndVerify(kept, live);

    for (Path one : folders(kept)) {
      read.clear();
      assertThat(LogHistory.read(List.of(one), read::add).trimmed()).isFalse();
      assertThat(read)
          .containsExactlyInAnyOrderElementsOf(
              kept.store.stream()
                  .map(t -> Rig.as(t, t.outcome(), t.version(), t.version() == 1))
                  .toList());
    }
  }

  @Test
  void theEndOfARunWaitsUntilAWipedNodeHasTheKeptLogAgain() throws IOException {
    Rig kept = new Rig(Specs.keepingLog(rig.spec));
    commitAndVerify(kept, kept.open());
    kept.wipe("log-1");
    kept.kill("log-3");
    kept.start("log-3");
    SimNode launcher = kept.world.start("launcher");
    CompletableFuture<List<String>> unfilled = ArchiveWait.start(kept.spec, launcher, launcher);

    assertThat(kept.world.runUntil(unfilled::isDone, Duration.ofMinutes(2))).isTrue();
    assertThat(unfilled.join()).isEmpty();
    LogHistory.read(folders(kept).subList(0, 1), read::add);
    assertThat(read).containsExactlyInAnyOrderElementsOf(kept.store);
  }

  @Test
  void theEndOfARunDoesNotWaitForADeadNode() {
    Rig kept = new Rig(Specs.keepingLog(rig.spec));
    kept.kill("log-3");
    SimNode launcher = kept.world.start("launcher");
    CompletableFuture<List<String>> unfilled = ArchiveWait.start(kept.spec, launcher, launcher);

    assertThat(kept.world.runUntil(unfilled::isDone, Duration.ofSeconds(11))).isTrue();
    assertThat(unfilled.join()).containsExactly("log-3");
  }

  /**
   * Release 0.1.0 wrote these folders, and printed this history of them. Its worker was killed with
   * transfers open, their stream was retired, and log-1 was wiped and refilled its archive.
   */
  @ParameterizedTest
  @ValueSource(strings = {"log-1", "log-2"})
  void aKeptLogOfTheFirstFormatOpensWhole(String node) throws Exception {
    Path kept = Path.of(LogHistoryTest.class.getResource("format-1").toURI());

    assertThat(LogHistory.read(List.of(kept.resolve(node)), read::add).trimmed()).isFalse();
    assertThat(read).anyMatch(Transfer::settled);
    assertThat(read)
        .map(
            t ->
                "%s %s %s %s %s %s"
                    .formatted(t.id(), t.from(), t.to(), t.amount(), t.outcome(), t.version()))
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(kept.resolve("history.txt")));
  }

  @Test
  void aFileIsCutAtTheOffsetOfAWrite() throws IOException {
    try (FileDisk disk = new FileDisk(folder)) {
      disk.write(1, 0, new byte[] {1, 2, 3, 4}, 4);
    }
    try (FileDisk disk = new FileDisk(folder)) {
      disk.write(1, 1, new byte[] {9, 9}, 1);
      disk.write(2, 0, new byte[] {5}, 1);
      assertThat(disk.read(1)).containsExactly(1, 9);
      disk.delete(1);
      assertThat(disk.segments()).containsExactly(2L);
    }
  }

  @Test
  void aCopyOfAFolderDoesNotKeepItsStamp() throws IOException {
    Path own = folder.resolve("own");
    Path copy = Files.createDirectory(folder.resolve("copy"));
    assertThat(new FileDisk(own).isStamped()).isFalse();
    new FileDisk(own).stamp();
    try (Stream<Path> files = Files.list(own)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    // The clock of a file system moves in steps, and no real copy is made within one.
    while (FolderId.of(copy) == FolderId.of(own)) {
      Files.setLastModifiedTime(copy.resolve("folder-id"), FileTime.fromMillis(0));
    }
    assertThat(new FileDisk(own).isStamped()).isTrue();
    assertThat(new FileDisk(copy).isStamped()).isFalse();
  }

  /** For long enough that segments are trimmed. */
  private static void commitAndVerify(Rig rig, StreamWriter writer) {
    for (int round = 0; round < 30; round++) {
      rig.commit(writer, 2);
      rig.verify();
      rig.tend(0.5);
    }
  }

  /** Writes the simulated disks out as real folders. */
  private List<Path> folders(Rig from) throws IOException {
    List<Path> folders = new ArrayList<>();
    for (String node : from.spec.logGroups().get(0)) {
      folders.add(folder.resolve(node));
      FileDisk disk = new FileDisk(folder.resolve(node));
      copy(from.disks.get(node).archive(), disk.archive());
      copy(from.disks.get(node), disk);
    }
    return folders;
  }

  private static void copy(SimDisk from, FileDisk to) throws IOException {
    try (to) {
      for (Map.Entry<Long, byte[]> segment : from.backup().entrySet()) {
        to.write(segment.getKey(), 0, segment.getValue(), segment.getValue().length);
      }
    }
  }
}
