package io.ledgerwatch.audit.join;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What some accounts can have held at a heartbeat of which no history is left: their balances in a
 * later snapshot, less the log's transfers in between. A transfer that was under way at the
 * heartbeat may lie on either side of it.
 */
public final class PossibleBalances {
  private static final int RECORDS_A_CALL = 1 << 16;

  /** With more transfers of one account under way, any balance between the extremes is allowed. */
  private static final int MOST_TRIED = 12;

  private static final int MAX_ROWS = 4;

  /** Where a committed transfer lies, seen from the heartbeat. */
  public enum Side {
    BEFORE,
    EITHER,
    AFTER
  }

  private final KeyRange range;
  private final Function<Transfer, Side> side;
  private final Long2LongHashMap movedAfter = new Long2LongHashMap(Long.MIN_VALUE);
  private final Map<Long, List<Long>> underWay = new HashMap<>();

  PossibleBalances(KeyRange range, Function<Transfer, Side> side) {
    this.range = range;
    this.side = side;
  }

  /**
   * Reads the log up to a later state of the join. Empty if a record is out of reach.
   *
   * @param before for each stream, a sequence number below which all lies before the heartbeat
   * @param executor runs {@code side}, one task at a time
   */
  public static CompletableFuture<Optional<PossibleBalances>> read(
      IntentLogReader log,
      KeyRange range,
      Map<Long, Long> before,
      Join.State later,
      Function<Transfer, Side> side,
      Executor executor) {
    PossibleBalances possible = new PossibleBalances(range, side);
    CompletableFuture<Boolean> whole = CompletableFuture.completedFuture(true);
    for (Map<Long, long[]> page : pages(before, later)) {
      int asked = page.values().stream().mapToInt(sequences -> sequences.length).sum();
      whole =
          whole.thenCompose(
              soFar ->
                  log.transfers(page)
                      .thenApplyAsync(
                          records ->
                              soFar
                                  && records.size() == asked
                                  && records.stream().allMatch(possible::add),
                          executor));
    }
    return whole.thenApply(all -> Optional.of(possible).filter(any -> all));
  }

  private static List<Map<Long, long[]>> pages(Map<Long, Long> before, Join.State later) {
    List<Map<Long, long[]>> pages = new ArrayList<>();
    int room = 0;
    for (Map.Entry<Long, Join.Floor> stream : later.streams().entrySet()) {
      long first = before.getOrDefault(stream.getKey(), 0L);
      long floor = stream.getValue().sequence();
      LongStream shown =
          BitSet.valueOf(stream.getValue().shown()).stream().mapToLong(bit -> floor + bit);
      long[] all =
          LongStream.concat(LongStream.range(first, floor), shown.filter(one -> one >= first))
              .toArray();
      for (int from = 0; from < all.length; ) {
        if (room == 0) {
          pages.add(new TreeMap<>());
          room = RECORDS_A_CALL;
        }
        int count = Math.min(room, all.length - from);
        pages
            .get(pages.size() - 1)
            .put(stream.getKey(), Arrays.copyOfRange(all, from, from + count));
        from += count;
        room -= count;
      }
    }
    return pages;
  }

  /** Says whether its outcome is known. */
  boolean add(Transfer transfer) {
    Side where = transfer.outcome() == Outcome.COMMITTED ? side.apply(transfer) : Side.BEFORE;
    transfer.forEachLeg(
        (account, move) -> {
          if (range.contains(account) && where == Side.AFTER) {
            movedAfter.put(account, Math.addExact(movedAfter.getOrDefault(account, 0), move));
          } else if (range.contains(account) && where == Side.EITHER) {
            underWay.computeIfAbsent(account, none -> new ArrayList<>()).add(move);
          }
        });
    return transfer.outcome() != Outcome.UNKNOWN;
  }

  /** The first few rows that were served and cannot be right, given the later snapshot's. */
  public List<WrongReads.Row> contradicted(Rows served, Rows later) {
    Map<Long, @Nullable String> left = new LinkedHashMap<>();
    for (int i = 0; i < served.size(); i++) {
      left.put(served.keys().get(i), Text.of(served.values(), i));
    }

    List<WrongReads.Row> wrong = new ArrayList<>();
    for (int i = 0; i < later.size(); i++) {
      long key = later.keys().get(i);
      String got = left.remove(key);
      long withAll =
          Math.subtractExact(Decimal.read(later.values(), i), movedAfter.getOrDefault(key, 0));
      long balance = Text.balance(got);
      if (balance == Decimal.MALFORMED
          || !allows(withAll, underWay.getOrDefault(key, List.of()), balance)) {
        wrong.add(
            new WrongReads.Row(
                WrongReads.How.LOG, key, served.version(), got, Long.toString(withAll)));
      }
    }
    left.forEach(
        (key, got) ->
            wrong.add(new WrongReads.Row(WrongReads.How.LOG, key, served.version(), got, null)));
    return wrong.stream().limit(MAX_ROWS).toList();
  }

  private static boolean allows(long withAll, List<Long> moves, long balance) {
    if (moves.size() > MOST_TRIED) {
      return balance >= withAll - moves.stream().filter(move -> move > 0).reduce(0L, Math::addExact)
          && balance
              <= withAll - moves.stream().filter(move -> move < 0).reduce(0L, Math::addExact);
    }

    Set<Long> possible = new HashSet<>(Set.of(withAll));
    for (long move : moves) {
      possible.addAll(possible.stream().map(one -> Math.subtractExact(one, move)).toList());
    }
    return possible.contains(balance);
  }
}
