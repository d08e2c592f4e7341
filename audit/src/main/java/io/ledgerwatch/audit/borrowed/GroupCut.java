package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.copy.WantedRows;
import io.ledgerwatch.audit.judge.Text;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One transaction of a follower, cut in two at a heartbeat within it. The two halves always add up
 * to what the follower did, so a wrong row is wrong in one of them.
 */
final class GroupCut {
  static final GroupCut NONE = new GroupCut(0);

  private final long position;

  /** Both halves of each slot, and of each account that the second writes, in order. */
  private final Changes halves = new Changes(0);

  /** For each row that the second writes, its value between the halves and its value after both. */
  private final Map<Long, Second> seconds = new HashMap<>();

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Second(byte @Nullable [] before, byte @Nullable [] after) {}

  private GroupCut(long position) {
    this.position = position;
  }

  /**
   * Cuts a transaction.
   *
   * @param slots its changes to the slots
   * @param late the transfers among those that belong after the heartbeat
   */
  static CompletableFuture<GroupCut> of(
      Ungrouped copy, long position, Changes slots, Set<TransferColumns.Id> late) {
    GroupCut cut = new GroupCut(position);
    Map<Long, Long> movedLate = new TreeMap<>();
    Set<Long> namedEarly = new HashSet<>();
    for (int i = 0; i < slots.size(); i++) {
      long key = slots.keys().get(i);
      Receipt receipt = Receipt.read(slots.after(), i);
      boolean isLate =
          cut.seconds.containsKey(key)
              || (receipt != null
                  && late.contains(new TransferColumns.Id(key, receipt.sequence())));
      cut.halves.add(
          isLate ? position + 1 : position, key, slots.before().get(i), slots.after().get(i));
      if (isLate) {
        cut.noteSecond(key, slots.before().get(i), slots.after().get(i));
      }
      if (receipt != null && !receipt.fences() && isLate) {
        receipt.forEachLeg((account, by) -> movedLate.merge(account, by, Long::sum));
      } else if (receipt != null && !receipt.fences()) {
        namedEarly.addAll(receipt.accounts());
      }
    }
    movedLate.keySet().removeIf(key -> !WantedRows.ACCOUNTS.range().contains(key));
    if (movedLate.isEmpty()) {
      return completedFuture(cut);
    }
    WantedRows accounts = WantedRows.distinct(movedLate.keySet().stream().mapToLong(key -> key));
    return copy.at(accounts, position)
        .thenCompose(
            listed -> {
              Map<Long, Second> nets = new TreeMap<>();
              for (int i = 0; i < listed.size(); i++) {
                nets.merge(
                    listed.keys().get(i),
                    new Second(listed.before().get(i), listed.after().get(i)),
                    (first, next) -> new Second(first.before, next.after));
              }
              return withUnlisted(copy, position, nets, movedLate.keySet(), namedEarly);
            })
        .thenApply(
            nets -> {
              nets.forEach(
                  (key, net) ->
                      cut.divide(
                          key, net, namedEarly.contains(key), movedLate.getOrDefault(key, 0L)));
              return cut;
            });
  }

  /** A balance that the second half brings back to where the first found it may not be listed. */
  private static CompletableFuture<Map<Long, Second>> withUnlisted(
      Ungrouped copy, long position, Map<Long, Second> nets, Set<Long> late, Set<Long> early) {
    long[] unlisted =
        late.stream()
            .filter(key -> early.contains(key) && !nets.containsKey(key))
            .mapToLong(key -> key)
            .toArray();
    return unlisted.length == 0
        ? completedFuture(nets)
        : copy.leftAt(WantedRows.keys(unlisted), position)
            .thenApply(
                rows -> {
                  for (int i = 0; i < rows.size(); i++) {
                    nets.put(
                        rows.keys().get(i), new Second(rows.values().get(i), rows.values().get(i)));
                  }
                  return nets;
                });
  }

  /** An account that both halves write moves in the second by what its receipts say. */
  private void divide(long key, Second net, boolean early, long movedLate) {
    byte[] end = net.after;
    long balance = end == null ? Decimal.MALFORMED : Decimal.read(end, 0, end.length);
    byte[] between = net.before;
    if (early && balance >= 0 && balance - movedLate >= 0) {
      between = Decimal.bytes(balance - movedLate);
      halves.add(position, key, net.before, between);
    }
    halves.add(position + 1, key, between, end);
    noteSecond(key, between, end);
  }

  private void noteSecond(long key, byte @Nullable [] before, byte @Nullable [] after) {
    seconds.merge(
        key, new Second(before, after), (first, next) -> new Second(first.before, next.after));
  }

  long position() {
    return position;
  }

  boolean isEmpty() {
    return halves.size() == 0;
  }

  /** Whether {@link #list} stands in for the follower's own changes to a row. */
  boolean moves(long key) {
    return seconds.containsKey(key) || (Text.isSlot(key) && !isEmpty());
  }

  void list(KeyRange range, long after, long through, Changes out) {
    IntStream.range(0, halves.size())
        .filter(i -> range.contains(halves.keys().get(i)))
        .filter(i -> halves.versions().get(i) > after && halves.versions().get(i) <= through)
        .forEach(i -> out.add(halves, i));
  }

  /** Rows of that position, without the second half. One that is not as listed stays as it is. */
  Rows undo(Rows page, WantedRows wanted) {
    if (seconds.isEmpty()) {
      return page;
    }
    Rows out = new Rows(page.version(), page.size());
    for (int i = 0; i < page.size(); i++) {
      byte[] value = page.values().get(i);
      Second second = seconds.get(page.keys().get(i));
      value = second != null && Arrays.equals(value, second.after) ? second.before : value;
      if (value != null || !wanted.isScan()) {
        out.add(page.keys().get(i), value);
      }
    }
    return out;
  }
}
