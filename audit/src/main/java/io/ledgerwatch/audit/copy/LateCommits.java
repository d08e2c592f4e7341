package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.borrowed.TransferColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds the cut of a snapshot that is no prefix, and keeps it from being read while a commit at or
 * below the position is still on its way to being visible. Such a commit is waited for only while
 * its outcome is open: if a snapshot that is taken later still lacks it, the rows are shown as they
 * are. Each commit is asked about only until some snapshot has held it. Thread-safe.
 */
public final class LateCommits {
  /** The most windows that one snapshot is asked about, unless it lacks a commit. */
  private static final int MAX_WINDOWS = 80;

  private final IntentLogReader ledger;
  private final int slots;

  private Known known = new Known(new SeenHeartbeat(Long.MAX_VALUE, ""), Set.of());
  private boolean looked;

  /**
   * What earlier snapshots showed.
   *
   * @param settled no commit up to here is still on its way. It has no text if it is no heartbeat
   * @param overdue transfers that were lacked although their outcome was known
   */
  record Known(SeenHeartbeat settled, Set<TransferColumns.Id> overdue) {}

  public LateCommits(IntentLogReader ledger, int slots) {
    this.ledger = ledger;
    this.slots = slots;
  }

  /** The audit begins at a cleared position, where every outcome is known. */
  synchronized void auditFrom(long position) {
    if (!looked && position < known.settled().position()) {
      known = new Known(new SeenHeartbeat(position, ""), Set.of());
    }
  }

  /** For a node that reads no history for the audit, and is told how far that has got. */
  public synchronized void settledThrough(long position) {
    if (!looked || position > known.settled().position()) {
      known = new Known(new SeenHeartbeat(position, ""), known.overdue());
    }
  }

  /** Holds for a snapshot that is opened after this call. */
  synchronized Known known() {
    return known;
  }

  /**
   * Asks brief snapshots about a long stretch that is not settled, a part at a time, so that the
   * snapshot for the rows has little left to ask. It stops at a commit that is lacked.
   *
   * @param look lends a new snapshot to some work
   */
  CompletableFuture<Void> catchUp(
      Copy history,
      HeartbeatIndex index,
      long position,
      Function<CurrentSnapshots.Work<Boolean>, CompletableFuture<Boolean>> look) {
    SeenHeartbeat settled = known().settled();
    return index
        .above(Math.min(settled.position(), position))
        .thenCompose(
            beats -> {
              boolean holds = holds(settled, position, beats);
              long after = holds ? settled.position() : position;
              List<SeenHeartbeat> open =
                  beats.stream().filter(beat -> beat.position() > after).toList();
              if (open.size() <= MAX_WINDOWS) {
                return completedFuture(false);
              }
              SeenHeartbeat end = open.get(MAX_WINDOWS - MAX_WINDOWS / 4);
              return TransferColumns.withFences(history, after, end.position())
                  .thenCompose(
                      receipts -> look.apply((snapshot, shown) -> holdsAll(snapshot, receipts)))
                  .thenApply(
                      all -> {
                        if (all) {
                          settle(end, holds);
                        }
                        return all;
                      });
            })
        .exceptionallyCompose(
            failure ->
                Waits.isCollected(failure)
                    ? completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            moved -> moved ? catchUp(history, index, position, look) : completedFuture(null));
  }

  private static CompletableFuture<Boolean> holdsAll(Snapshot snapshot, TransferColumns receipts) {
    AtomicBoolean all = new AtomicBoolean(true);
    return receipts
        .ask(snapshot, i -> true, (i, held) -> all.set(all.get() && held))
        .thenApply(asked -> all.get());
  }

  /** A failover may have taken that heartbeat back, and given its position to another commit. */
  private static boolean holds(SeenHeartbeat settled, long position, List<SeenHeartbeat> beats) {
    return settled.position() <= position || beats.contains(settled);
  }

  /**
   * The cut of a snapshot that is to be read at a position.
   *
   * @param beats all heartbeats above that position
   * @param later those from the snapshot's own on
   */
  CompletableFuture<SnapshotContents> cut(
      Known before,
      Copy history,
      Snapshot snapshot,
      long position,
      List<SeenHeartbeat> beats,
      List<SeenHeartbeat> later) {
    long shown = later.get(0).position();
    boolean holds = holds(before.settled(), position, beats);
    long after = holds ? Math.min(before.settled().position(), shown - 1) : position;
    SnapshotContents cut = new SnapshotContents(later.subList(0, 3), after + 1);
    return TransferColumns.withFences(history, after, cut.end())
        .exceptionallyCompose(
            failure ->
                // History is dropped only where the audit has passed, or has had to skip.
                Waits.isCollected(failure) && after < position
                    ? TransferColumns.withFences(history, position, cut.end())
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            receipts -> {
              List<TransferColumns.Id> late = new ArrayList<>();
              AtomicLong firstLacked = new AtomicLong(shown + 1);
              TransferColumns.Answer note =
                  (i, held) -> {
                    long at = receipts.position(i);
                    cut.note(at, held);
                    if (!held && at <= position) {
                      late.add(receipts.id(i));
                    } else if (!held) {
                      firstLacked.accumulateAndGet(at, Math::min);
                    }
                  };
              return receipts
                  .ask(snapshot, i -> true, note)
                  .thenCompose(
                      asked ->
                          before.overdue().containsAll(late) ? completedFuture(null) : await(late))
                  .thenRun(
                      () ->
                          settle(
                              beats.stream()
                                  .filter(beat -> beat.position() < firstLacked.get())
                                  .reduce(new SeenHeartbeat(position, ""), (earlier, beat) -> beat),
                              holds));
            })
        .thenApply(done -> cut);
  }

  private synchronized void settle(SeenHeartbeat through, boolean oldHolds) {
    if (!looked || !oldHolds || through.position() > known.settled().position()) {
      known = new Known(through, known.overdue());
    }
    looked = true;
  }

  private CompletableFuture<Void> await(List<TransferColumns.Id> late) {
    return TransferColumns.logged(ledger, late, slots)
        .thenAccept(
            logged -> {
              Set<TransferColumns.Id> overdue =
                  logged.entrySet().stream()
                      .filter(one -> one.getValue().outcome() != Outcome.UNKNOWN)
                      .map(Map.Entry::getKey)
                      .collect(Collectors.toSet());
              synchronized (this) {
                known = new Known(known.settled(), overdue);
              }
              throw Waits.notYet("it does not show transfer " + late.get(0).name() + " yet");
            });
  }
}
