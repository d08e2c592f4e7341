package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots.Snapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A copy that has a history but cannot read the past. It is read now, and its rows are rolled back.
 * They are never rolled forward, so a commit that the copy has lost is never filled in.
 *
 * <p>History must reach beyond all that a snapshot holds. A prefix ends before the next heartbeat.
 * Any other snapshot ends before the next but one, which was written on top of a row that the
 * snapshot does not show, and so after the snapshot was taken.
 */
final class RolledBackReads implements Copy {
  /** A read may need two snapshots, and adapters keep eight connections for them. */
  private final ConcurrencyLimit gate = new ConcurrencyLimit(4);

  private final Copy history;
  private final CurrentSnapshots present;
  private final HeartbeatIndex beats;
  private final Waits waits;
  private final LateCommits latecomers;
  private final CopyKind.History source;

  RolledBackReads(Copy history, CurrentSnapshots present, Waits waits, LateCommits latecomers) {
    this.history = history;
    this.present = present;
    this.waits = waits;
    this.latecomers = latecomers;
    beats = new HeartbeatIndex(history);
    source = present.store().kind(present.name()).history();
  }

  @Override
  public CompletableFuture<Long> newest() {
    return history.newest();
  }

  @Override
  public CompletableFuture<Void> changes(
      KeyRange range, long after, long through, Consumer<Changes> pages) {
    latecomers.auditFrom(after);
    return history.changes(range, after, through, pages);
  }

  @Override
  public CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages) {
    return waits
        .until(() -> beats.above(position).thenApply(RolledBackReads::first))
        .thenCompose(next -> waits.until(() -> gate.run(() -> requireShown(next))))
        .thenCompose(next -> gate.run(() -> read(position, next, wanted, pages)));
  }

  private static SeenHeartbeat first(List<SeenHeartbeat> beats) {
    return beats.stream().findFirst().orElseThrow(() -> Waits.notYet("no heartbeat has followed"));
  }

  private CompletableFuture<SeenHeartbeat> requireShown(SeenHeartbeat beat) {
    return present.look((snapshot, shown) -> requireShown(beat, shown));
  }

  private static CompletableFuture<SeenHeartbeat> requireShown(SeenHeartbeat beat, String shown) {
    if (beat.isAheadOf(shown)) {
      throw Waits.notYet("it does not show the heartbeat at " + beat.position() + " yet");
    }
    return completedFuture(beat);
  }

  private CompletableFuture<Void> read(
      long position, SeenHeartbeat next, WantedRows wanted, Consumer<Rows> pages) {
    LateCommits.Known known = latecomers.known();
    return present.look(
        (snapshot, shown) ->
            requireShown(next, shown)
                .thenCompose(yes -> place(shown, position, isPrefix(snapshot) ? 1 : 2))
                .thenCompose(later -> cut(snapshot, later, position, known))
                .thenCompose(
                    cut ->
                        history
                            .changes(wanted, position, cut.end())
                            .thenCompose(
                                tail ->
                                    new LaterChanges(tail)
                                        .rollBack(snapshot, cut, position, wanted, pages))));
  }

  /**
   * The heartbeats from a snapshot's on. A copy that shares a history may hold commits that a
   * failover took out of it. That is legal until it shows a later heartbeat of that history, so the
   * snapshot counts only if the copy does so while the snapshot is open.
   */
  private CompletableFuture<List<SeenHeartbeat>> place(String shown, long position, int more) {
    CompletableFuture<List<SeenHeartbeat>> later =
        waits.until(() -> beats.from(shown, position, more));
    if (source == CopyKind.History.OWN) {
      return later;
    }
    return later
        .thenCompose(
            known ->
                waits.until(
                    () ->
                        present.look(
                            (other, now) -> requireShown(known.get(1), now).thenApply(yes -> now))))
        .thenCompose(now -> waits.until(() -> beats.from(now, position, 0)))
        .thenCompose(onHistory -> beats.from(shown, position, more));
  }

  /** An atomic copy with a borrowed history applies that history in order. */
  private boolean isPrefix(Snapshot snapshot) {
    return snapshot.isPrefix() || source == CopyKind.History.NONE;
  }

  private CompletableFuture<SnapshotContents> cut(
      Snapshot snapshot, List<SeenHeartbeat> later, long position, LateCommits.Known known) {
    if (source == CopyKind.History.NONE) {
      return SnapshotContents.ofEachCommit(history, snapshot, later, position);
    }
    return snapshot.isPrefix()
        ? SnapshotContents.ofPrefix(history, snapshot, later)
        : beats
            .above(position)
            .thenCompose(all -> latecomers.cut(known, history, snapshot, position, all, later));
  }
}
