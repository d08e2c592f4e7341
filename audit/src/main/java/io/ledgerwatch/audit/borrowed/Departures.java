package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.Differences;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Where a copy has been seen to depart from the history that it borrows. Thread-safe. */
public final class Departures {
  private static final int MAX_SKIPPED = 1 << 20;
  private static final int MAX_WRITES = 1 << 10;

  private final Set<TransferColumns.Id> skipped = ConcurrentHashMap.newKeySet();
  private final Set<Long> skippedPositions = ConcurrentHashMap.newKeySet();

  /** Writes of the copy's own, each a batch of one change. */
  private final Map<Place, Changes> writes = new ConcurrentHashMap<>();

  private record Place(long position, long key) {}

  /** The same by the copy's own positions, since two checks may find one write. */
  private final Set<Place> found = ConcurrentHashMap.newKeySet();

  /** The lender's changes that the copy's own history lacks. */
  private final Set<Place> leftOut = ConcurrentHashMap.newKeySet();

  boolean isEmpty() {
    return skipped.isEmpty() && !hasWrites();
  }

  /** Whether the copy made a wrong write, or left one out. */
  boolean hasWrites() {
    return !writes.isEmpty() || !leftOut.isEmpty();
  }

  /** The copy lacks this transfer's receipt. */
  void skipped(TransferColumns.Id transfer) {
    if (skipped.size() < MAX_SKIPPED) {
      skipped.add(transfer);
    }
  }

  /** The copy lacks every receipt of this position. */
  void skipped(long position) {
    if (skippedPositions.size() < MAX_SKIPPED) {
      skippedPositions.add(position);
    }
  }

  /** The copy made one of its own changes at this position, in place of any to the same row. */
  void wrote(long position, Changes own, int i) {
    long key = own.keys().get(i);
    Changes one = new Changes(1);
    one.add(position, key, own.before().get(i), own.after().get(i));
    if (found.size() < MAX_WRITES && found.add(new Place(own.versions().get(i), key))) {
      writes.putIfAbsent(new Place(position, key), one);
    }
  }

  /** The copy never made this change of the lender's. */
  void leftOut(Changes lent, int i) {
    if (leftOut.size() < MAX_SKIPPED) {
      leftOut.add(new Place(lent.versions().get(i), lent.keys().get(i)));
    }
  }

  /** Lists the lender's changes as the copy made them. */
  CompletableFuture<Void> list(
      Copy lender, KeyRange range, long after, long through, Consumer<Changes> pages) {
    if (isEmpty()) {
      return lender.changes(range, after, through, pages);
    }
    return lender
        .changes(WantedRows.all(range), after, through)
        .thenAccept(
            lent -> {
              Changes all = new Changes(lent.size());
              IntStream.range(0, lent.size())
                  .filter(i -> isKept(lent, i))
                  .forEach(i -> all.add(lent, i));
              writes.forEach(
                  (place, one) -> {
                    if (range.contains(place.key())
                        && place.position() > after
                        && place.position() <= through) {
                      all.add(one, 0);
                    }
                  });
              pages.accept(Differences.inOrder(all));
            });
  }

  /** Where a skipped transfer shares its position with a held one, only its receipt is left out. */
  private boolean isKept(Changes lent, int i) {
    long key = lent.keys().get(i);
    long position = lent.versions().get(i);
    Place place = new Place(position, key);
    if (writes.containsKey(place) || leftOut.contains(place)) {
      return false;
    }
    if (Keys.table(key) == Keys.ACCOUNTS) {
      return !skippedPositions.contains(position);
    }
    Receipt receipt = Receipt.read(lent.after(), i);
    return receipt == null || !skipped.contains(new TransferColumns.Id(key, receipt.sequence()));
  }
}
