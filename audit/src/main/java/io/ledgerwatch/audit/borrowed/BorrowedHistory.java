package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.audit.copy.ConcurrencyLimit;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.CurrentSnapshots;
import io.ledgerwatch.audit.copy.HeartbeatIndex;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A copy in the positions of a member, which lends its history. Each receipt in that history is
 * looked for in the copy's slots before {@link #newest} passes it. A commit that the copy has
 * skipped is left out of its changes, and a wrong receipt is put in place of the right one.
 * Thread-safe.
 */
public final class BorrowedHistory implements Copy {
  private static final int MAX_BEATS_IN_A_LOOK = 40;

  private final Copy lender;
  private final Copy rows;
  private final CurrentSnapshots present;
  private final Waits waits;
  private final HeartbeatIndex beats;
  private final CopyKind kind;

  /** One look at a time, which alone uses the two fields below. */
  private final ConcurrencyLimit gate = new ConcurrencyLimit(1);

  private final LateRows patience;
  private Map<TransferColumns.Id, Long> lackedSince = Map.of();

  private final Departures departures;
  private final Optional<Inventions> inventions;
  private final WrongSlots wrongSlots;

  /** The stretch whose receipts have been looked for. */
  private volatile @Nullable Stretch checked;

  private record Stretch(long after, long through) {}

  /**
   * Puts a lender's history and a copy's rows together.
   *
   * @param rows reads the copy at the lender's positions
   * @param inventions present if the copy is not atomic; it tells {@code departures} what it finds
   */
  public BorrowedHistory(
      Copy lender,
      Copy rows,
      CurrentSnapshots present,
      Waits waits,
      Departures departures,
      Optional<Inventions> inventions) {
    this.lender = lender;
    this.rows = rows;
    this.present = present;
    this.waits = waits;
    beats = new HeartbeatIndex(lender);
    kind = present.store().kind(present.name());
    patience = new LateRows(kind.ordered());
    this.departures = departures;
    this.inventions = inventions;
    wrongSlots = new WrongSlots(lender, beats, present, waits, departures);
  }

  /** Until it is known where the audit begins, this can only be the lender's position. */
  @Override
  public CompletableFuture<Long> newest() {
    return gate.run(
            () -> {
              Stretch old = checked;
              return old == null ? present.look((up, shown) -> lender.newest()) : advance(old);
            })
        .exceptionallyCompose(
            failure -> {
              if (!Waits.isCollected(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              checked = null;
              return lender.newest();
            });
  }

  @Override
  public CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages) {
    return reach(position, position)
        .thenCompose(yes -> rows.rows(position, wanted, pages))
        .thenCompose(
            read ->
                inventions.map(some -> gate.run(some::rowsWereRead)).orElse(completedFuture(null)));
  }

  @Override
  public CompletableFuture<Void> changes(
      KeyRange range, long after, long through, Consumer<Changes> pages) {
    return reach(after, through)
        .thenCompose(yes -> departures.list(lender, range, after, through, pages));
  }

  private CompletableFuture<Void> reach(long after, long through) {
    Stretch known = checked;
    if (known != null && known.after() <= after && through <= known.through()) {
      return completedFuture(null);
    }
    return gate.run(
            () -> {
              Stretch old = checked;
              if (old != null && old.after() <= after) {
                return through <= old.through() ? completedFuture(through) : advance(old);
              }
              return advance(new Stretch(after, after));
            })
        .thenAccept(
            reached -> {
              if (reached < through) {
                throw Waits.notYet("it shows all commits only through " + reached);
              }
            });
  }

  private CompletableFuture<Long> advance(Stretch old) {
    return beats
        .above(old.through())
        .thenCompose(
            ahead ->
                present.look(
                    (snapshot, shown) ->
                        ahead.isEmpty() || ahead.get(0).isAheadOf(shown)
                            ? completedFuture(old.through())
                            : waits
                                .until(() -> beats.from(shown, old.through(), 0))
                                .thenCompose(
                                    own -> look(snapshot, own.get(0), ahead, old.through()))))
        .whenComplete(
            (through, failure) -> {
              if (failure == null) {
                checked = new Stretch(old.after(), through);
              } else if (Waits.isCollected(failure) && old.equals(checked)) {
                checked = null;
              }
            });
  }

  /** Returns the last heartbeat through which every transfer is either held or given up on. */
  private CompletableFuture<Long> look(
      Snapshot snapshot, SeenHeartbeat shown, List<SeenHeartbeat> ahead, long after) {
    long[] ends =
        ahead.stream()
            .mapToLong(SeenHeartbeat::position)
            .filter(at -> at <= shown.position())
            .limit(MAX_BEATS_IN_A_LOOK)
            .toArray();
    long now = patience.look(shown.text());
    return TransferColumns.in(lender, after, LongStream.of(ends).max().orElse(after))
        .thenCompose(
            receipts -> {
              boolean[] held = new boolean[receipts.size()];
              return receipts
                  .read(snapshot, i -> true, (i, is) -> held[i] = is)
                  .thenCompose(
                      slots ->
                          inventions.isEmpty()
                              ? wrongSlots
                                  .check(receipts, slots, after, shown)
                                  .thenApply(
                                      wrong -> judge(receipts, held, wrong, now, shown.position()))
                              : judgeRowByRow(
                                  judge(receipts, held, Set.of(), now, 0),
                                  inventions.get().check(slots, ahead, after)));
            })
        .thenApply(awaited -> LongStream.of(ends).filter(at -> at < awaited).max().orElse(after));
  }

  /** A row that may never come must not hide one that is wrong. */
  private CompletableFuture<Long> judgeRowByRow(long late, CompletableFuture<Long> inventedFrom) {
    return inventedFrom.thenApply(
        open -> departures.hasWrites() && !kind.ordered() ? open : Math.min(open, late));
  }

  /**
   * Notes the skipped transfers, and returns the first position at which one may still come.
   *
   * @param wrong slots that cannot tell which transfers they have passed
   * @param dueBelow below this position nothing can be late
   */
  private long judge(
      TransferColumns receipts, boolean[] held, Set<Long> wrong, long now, long dueBelow) {
    long awaited = Long.MAX_VALUE;
    Map<TransferColumns.Id, Long> lacked = new HashMap<>();
    LongHashSet lost = new LongHashSet();
    for (int i = 0; i < held.length; i++) {
      held[i] |= wrong.contains(receipts.slots().get(i));
      if (!held[i]) {
        TransferColumns.Id id = receipts.id(i);
        long since = lackedSince.getOrDefault(id, now);
        lacked.put(id, since);
        if (receipts.position(i) >= dueBelow && !patience.hasRunOut(since)) {
          awaited = Math.min(awaited, receipts.position(i));
        } else {
          departures.skipped(id);
          lost.add(receipts.position(i));
        }
      }
    }
    lackedSince = lacked;
    IntStream.range(0, held.length)
        .filter(i -> held[i])
        .forEach(i -> lost.remove(receipts.position(i)));
    lost.forEachLong(departures::skipped);
    return awaited;
  }
}
