package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.capture.Capture;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Distinct balances of some accounts, which are all looked for in one pass over history or a
 * snapshot.
 */
final class SoughtBalances {
  /** For each account, the place in the question of each of its balances. */
  private final Long2ObjectHashMap<Map<Long, Integer>> places = new Long2ObjectHashMap<>();

  SoughtBalances(Longs accounts, Longs balances) {
    for (int i = 0; i < accounts.size(); i++) {
      places
          .computeIfAbsent(accounts.get(i), (long first) -> new HashMap<>())
          .put(balances.get(i), i);
    }
  }

  static BitSet either(BitSet some, BitSet others) {
    BitSet all = (BitSet) some.clone();
    all.or(others);
    return all;
  }

  /** The places of those that some row has, or some change met or left. */
  BitSet foundIn(Capture capture) {
    BitSet found = new BitSet();
    for (Rows page : capture.rows()) {
      for (int i = 0; i < page.size(); i++) {
        Map<Long, Integer> its = places.get(page.keys().get(i));
        if (its != null) {
          mark(its, Decimal.read(page.values(), i), found);
        }
      }
    }
    for (Changes page : capture.changes()) {
      for (int i = 0; i < page.size(); i++) {
        Map<Long, Integer> its = places.get(page.keys().get(i));
        if (its != null) {
          mark(its, Decimal.read(page.before(), i), found);
          mark(its, Decimal.read(page.after(), i), found);
        }
      }
    }
    return found;
  }

  private static void mark(Map<Long, Integer> places, long balance, BitSet found) {
    Integer place = places.get(balance);
    if (place != null) {
      found.set(place);
    }
  }
}
