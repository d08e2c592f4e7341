package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * A copy that has a history but cannot read the past. It is read now, and its rows are rolled back.
 * They are never rolled forward, so a commit that the copy has lost is never filled in.
 *
 * <p>History must reach beyond all that a snapshot holds. A prefix ends before the next heartbeat.
 * Any other snapshot ends before the next but one, which was written on top of a row that the
 * snapshot does not show, and so after the snapshot was taken.
 *
 * <p>A snapshot is open only for work that does not grow with how late the read is. It is opened
 * once history is near the present, and its rows are rolled back after it is closed. So no server
 * ends it for being idle, and it does not hold up the replay that it would be waiting for.
 */
public final class RolledBackReads implements Copy {
  /** History is near the present if it takes no longer than this many heartbeats to get there. */
  private static final int NEAR_BEATS = 4;

  /** A read may need two snapshots, and adapters keep eight connections for them. */
  private final ConcurrencyLimit gate = new ConcurrencyLimit(4);

  /** By position, the reads that others may still join. */
  private final Map<Long, SharedReads> gathering = new HashMap<>();

  private final Copy history;
  private final CurrentSnapshots present;
  private final HeartbeatIndex beats;
  private final NextHeartbeats following;
  private final Waits waits;
  private final LateCommits latecomers;
  private final CopyKind.History source;

  public RolledBackReads(
      Copy history, CurrentSnapshots present, Waits waits, LateCommits latecomers) {
    this.history = history;
    this.present = present;
    this.waits = waits;
    this.latecomers = latecomers;
    beats = new HeartbeatIndex(history);
    source = present.store().kind(present.name()).history();
    following =
        new NextHeartbeats(history, beats, siblings(present.store(), present.name()), waits);
  }

  /** The other members whose history is this one's. */
  private static List<Copy> siblings(Store store, String name) {
    return store.copies().stream()
        .filter(other -> !other.equals(name) && shares(store, name) && shares(store, other))
        .<Copy>map(other -> new Copy.Plain(store, other))
        .toList();
  }

  private static boolean shares(Store store, String name) {
    return store.kind(name).history() == CopyKind.History.SHARED;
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
    SharedReads fresh = new SharedReads();
    SharedReads shared;
    List<Rows> rows;
    synchronized (gathering) {
      Optional<List<Rows>> joined = gathering.getOrDefault(position, fresh).join(wanted);
      if (joined.isPresent()) {
        gathering.putIfAbsent(position, fresh);
      } else {
        gathering.put(position, fresh);
      }
      shared = Objects.requireNonNull(gathering.get(position));
      rows = joined.or(() -> fresh.join(wanted)).orElseThrow();
    }
    if (shared == fresh) {
      start(position, fresh);
    }
    return shared.cut.thenCompose(
        cut ->
            waits
                .until(() -> LaterChanges.of(history, wanted, position, cut))
                .thenCompose(
                    later ->
                        requireSameHistory(cut, position)
                            .thenRun(() -> later.rollBack(rows, cut, position, wanted, pages))));
  }

  private void start(long position, SharedReads reads) {
    waits
        .until(() -> nextOnceNear(position))
        .thenCompose(
            next ->
                waits
                    .until(() -> gate.run(() -> isPrefixOnceShown(next)))
                    .thenCompose(prefix -> prefix ? completedFuture(null) : settle(position))
                    .thenCompose(ready -> gate.run(() -> read(position, next, reads))))
        .whenComplete(
            (cut, failure) -> {
              synchronized (gathering) {
                gathering.remove(position, reads);
              }
              if (failure == null) {
                reads.cut.complete(cut);
              } else {
                reads.cut.completeExceptionally(failure);
              }
            });
  }

  /**
   * The first heartbeat above a position. Each look waits until history has reached the present.
   */
  private CompletableFuture<SeenHeartbeat> nextOnceNear(long position) {
    return beats
        .above(position)
        .thenCompose(
            known ->
                beats
                    .above(position)
                    .thenApply(
                        now -> {
                          if (now.size() - known.size() > NEAR_BEATS) {
                            throw Waits.notYet("its history is still catching up");
                          }
                          return first(now);
                        }));
  }

  private static SeenHeartbeat first(List<SeenHeartbeat> beats) {
    return beats.stream().findFirst().orElseThrow(() -> Waits.notYet("no heartbeat has followed"));
  }

  private CompletableFuture<Boolean> isPrefixOnceShown(SeenHeartbeat beat) {
    return present.look(
        (snapshot, shown) -> requireShown(beat, shown).thenApply(yes -> isPrefix(snapshot)));
  }

  private static CompletableFuture<SeenHeartbeat> requireShown(SeenHeartbeat beat, String shown) {
    if (beat.isAheadOf(shown)) {
      throw Waits.notYet("it does not show the heartbeat at " + beat.position() + " yet");
    }
    return completedFuture(beat);
  }

  private CompletableFuture<Void> settle(long position) {
    return latecomers.catchUp(history, beats, position, work -> gate.run(() -> present.look(work)));
  }

  /**
   * A copy that shares a history may hold commits that a failover took out of it. That is legal
   * until it shows a later heartbeat of that history, so the snapshot counts only if the copy does
   * so in the same life. If it cannot tell its life, the snapshot stays open as the proof.
   */
  private CompletableFuture<SnapshotContents> read(
      long position, SeenHeartbeat next, SharedReads reads) {
    if (source == CopyKind.History.OWN) {
      return take(position, next, reads, (snapshot, cut) -> completedFuture(null));
    }
    return present
        .life()
        .thenCompose(
            life ->
                life.isEmpty()
                    ? take(
                        position,
                        next,
                        reads,
                        (snapshot, cut) ->
                            awaitGoingOn(cut, position)
                                .thenCompose(shown -> WantedRows.HEARTBEAT.from(snapshot)))
                    : take(position, next, reads, (snapshot, cut) -> completedFuture(null))
                        .thenCompose(
                            cut ->
                                awaitGoingOn(cut, position)
                                    .thenCompose(shown -> present.requireLife(life))
                                    .thenApply(same -> cut)));
  }

  /** Finds the cut, reads the rows, and does one more thing before the snapshot is closed. */
  private CompletableFuture<SnapshotContents> take(
      long position,
      SeenHeartbeat next,
      SharedReads reads,
      BiFunction<Snapshot, SnapshotContents, CompletableFuture<?>> last) {
    LateCommits.Known known = latecomers.known();
    return present.look(
        (snapshot, shown) ->
            requireShown(next, shown)
                .thenCompose(yes -> cut(snapshot, shown, position, known))
                .thenCompose(
                    cut ->
                        reads
                            .from(snapshot)
                            .thenCompose(read -> last.apply(snapshot, cut))
                            .thenApply(done -> cut)));
  }

  /** Waits until the copy shows a heartbeat of the history that is later than the snapshot's. */
  private CompletableFuture<List<SeenHeartbeat>> awaitGoingOn(SnapshotContents cut, long position) {
    return waits
        .until(
            () ->
                present.look(
                    (other, now) -> requireShown(cut.beats().get(1), now).thenApply(yes -> now)))
        .thenCompose(now -> waits.until(() -> beats.from(now, position, 0)));
  }

  /** No heartbeat is written twice, so a history that has one in its place has all before it. */
  private CompletableFuture<Void> requireSameHistory(SnapshotContents cut, long position) {
    return beats
        .above(position)
        .thenAccept(
            now -> {
              if (!now.containsAll(cut.beats())) {
                throw Waits.notYet("its history changed while it was read");
              }
            });
  }

  /** An atomic copy with a borrowed history applies that history in order. */
  private boolean isPrefix(Snapshot snapshot) {
    return snapshot.isPrefix() || source == CopyKind.History.NONE;
  }

  private CompletableFuture<SnapshotContents> cut(
      Snapshot snapshot, String shown, long position, LateCommits.Known known) {
    if (isPrefix(snapshot)) {
      return following
          .after(shown, position)
          .thenCompose(
              found ->
                  source == CopyKind.History.NONE
                      ? SnapshotContents.ofEachCommit(history, snapshot, found.beats(), position)
                      : SnapshotContents.ofPrefix(found.history(), snapshot, found.beats()));
    }
    return waits
        .until(() -> beats.from(shown, position, 2))
        .thenCompose(
            later ->
                beats
                    .above(position)
                    .thenCompose(
                        all -> latecomers.cut(known, history, snapshot, position, all, later)));
  }
}
