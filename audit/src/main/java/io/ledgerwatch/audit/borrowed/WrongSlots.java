package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.CurrentSnapshots;
import io.ledgerwatch.audit.copy.HeartbeatIndex;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the text of an atomic copy's slots against the history that it borrows. A snapshot of such
 * a copy ends before the next heartbeat, so each slot has a value that the lender wrote by then.
 * Any other value takes the place of the write that it stands for.
 */
record WrongSlots(
    Copy lender,
    HeartbeatIndex beats,
    CurrentSnapshots present,
    Waits waits,
    Departures departures) {

  /**
   * Tells {@link #departures} of the wrong slots, and returns their keys.
   *
   * @param slots those of the transfers, in a snapshot that shows this heartbeat
   * @param after the position above which the transfers were listed
   */
  CompletableFuture<Set<Long>> check(
      TransferColumns transfers, Rows slots, long after, SeenHeartbeat shown) {
    Map<Long, Doubt> doubts = new TreeMap<>();
    IntStream.of(transfers.unexplained(slots))
        .mapToObj(row -> new Doubt(slots, row, shown.position()))
        .forEach(doubt -> doubts.put(doubt.key, doubt));
    if (doubts.isEmpty()) {
      return completedFuture(Set.of());
    }
    return waits
        .until(() -> beats.from(shown.text(), after, 1))
        .thenCompose(
            later ->
                lender
                    .changes(
                        WantedRows.SLOTS.range(),
                        after,
                        later.get(1).position(),
                        page -> offer(page, doubts))
                    .thenCompose(read -> confirmed(List.copyOf(doubts.values()), later.get(1))))
        .thenApply(
            wrong -> {
              wrong.forEach(doubt -> doubt.tell(departures));
              return wrong.stream().map(doubt -> doubt.key).collect(Collectors.toSet());
            });
  }

  private static void offer(Changes page, Map<Long, Doubt> doubts) {
    for (int i = 0; i < page.size(); i++) {
      Doubt doubt = doubts.get(page.keys().get(i));
      if (doubt != null) {
        doubt.offer(page, i);
      }
    }
  }

  /**
   * A receipt that the lender lacks altogether may be of a commit that a failover took back. That
   * is legal until the copy goes on to a later heartbeat of the surviving history.
   */
  private CompletableFuture<List<Doubt>> confirmed(List<Doubt> doubts, SeenHeartbeat next) {
    List<Doubt> wrong = doubts.stream().filter(doubt -> !doubt.explained).toList();
    if (wrong.stream().noneMatch(Doubt::mayBeTakenBack)) {
      return completedFuture(wrong);
    }
    WantedRows keys = WantedRows.keys(wrong.stream().mapToLong(doubt -> doubt.key).toArray());
    return waits
        .until(
            () ->
                present.look(
                    (snapshot, shown) ->
                        beats
                            .from(shown, next.position() - 1, 0)
                            .thenCompose(goneOn -> keys.from(snapshot))))
        .thenApply(
            now ->
                IntStream.range(0, wrong.size())
                    .filter(i -> !wrong.get(i).mayBeTakenBack() || wrong.get(i).isIn(now, i))
                    .mapToObj(wrong::get)
                    .toList());
  }

  /** One slot's value, and what the lender's writes of that slot say of it. */
  private static final class Doubt {
    final long key;
    final @Nullable Receipt held;
    boolean explained;

    private final Rows slots;
    private final int row;
    private final long dueThrough;

    /** The lender's write with the value's sequence number, or else the last that was due. */
    private Changes meant = new Changes(1);

    private boolean sameSequence;

    Doubt(Rows slots, int row, long dueThrough) {
      this.slots = slots;
      this.row = row;
      this.dueThrough = dueThrough;
      key = slots.keys().get(row);
      held = Receipt.read(slots.values(), row);
    }

    void offer(Changes page, int i) {
      explained |=
          page.after().same(i, slots.values(), row) || page.before().same(i, slots.values(), row);
      Receipt lent = Receipt.read(page.after(), i);
      boolean same = held != null && lent != null && lent.sequence() == held.sequence();
      if (!sameSequence && (same || meant.size() == 0 || page.versions().get(i) <= dueThrough)) {
        sameSequence = same;
        meant = new Changes(1);
        meant.add(page.versions().get(i), key, page.before().get(i), slots.values().get(row));
      }
    }

    boolean mayBeTakenBack() {
      return held != null && (!sameSequence || held.fences());
    }

    boolean isIn(Rows other, int i) {
      return other.values().same(i, slots.values(), row);
    }

    void tell(Departures departures) {
      if (meant.size() == 0) {
        throw Waits.notYet("its history changed while it was read");
      }
      departures.wrote(meant.versions().get(0), meant, 0);
    }
  }
}
