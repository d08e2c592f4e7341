package io.ledgerwatch.harness.facts;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * How some transfers were settled, in the least room that still lets any late reply be held against
 * them. The reply brings its transfer's accounts and amounts, so only outcomes and versions are
 * kept. Neighbours that have the same share one entry. It starts with this number:
 *
 * <pre>
 * | how many | outcome: 2 bits | skips some: 1 bit | has a version: 1 bit |
 * </pre>
 *
 * <p>As those bits say, it goes on with how many sequence numbers are skipped before it, and with
 * its version less the last one that was given.
 *
 * @param byStream each stream's entries, in Base64
 */
public record Settlements(@JsonValue Map<Long, String> byStream) {
  public static final Settlements NONE = new Settlements(Map.of());

  /** Run folders store each one's place in this list. */
  private static final List<Outcome> OUTCOMES =
      List.of(Outcome.UNKNOWN, Outcome.ABORTED, Outcome.COMMITTED);

  private record Settled(Outcome outcome, long version) {
    static final BinaryOperator<Settled> MORE_DEFINITE =
        BinaryOperator.maxBy(
            Comparator.comparingInt((Settled one) -> OUTCOMES.indexOf(one.outcome))
                .thenComparingLong(Settled::version));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Settlements {
    byStream = new TreeMap<>(byStream);
  }

  /** Releases up to 0.6.0 stored this list itself. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Settlements of(List<Transfer> transfers) {
    Map<Long, NavigableMap<Long, Settled>> streams = new HashMap<>();
    for (Transfer one : transfers) {
      streams
          .computeIfAbsent(one.stream(), none -> new TreeMap<>())
          .merge(one.sequence(), new Settled(one.outcome(), one.version()), Settled.MORE_DEFINITE);
    }
    Map<Long, String> packed = new HashMap<>();
    streams.forEach((stream, settled) -> packed.put(stream, pack(settled)));
    return new Settlements(packed);
  }

  Settlements merge(Settlements other) {
    Map<Long, String> both = new HashMap<>(byStream);
    other.byStream.forEach((stream, theirs) -> both.merge(stream, theirs, Settlements::merge));
    return new Settlements(both);
  }

  private static String merge(String one, String other) {
    if (one.equals(other)) {
      return one;
    }
    NavigableMap<Long, Settled> both = unpack(one);
    unpack(other).forEach((sequence, its) -> both.merge(sequence, its, Settled.MORE_DEFINITE));
    return pack(both);
  }

  /** Finds the settlement of the transfer that a reply tells of. It unpacks each stream once. */
  public Function<Transfer, Optional<Transfer>> finder() {
    Map<Long, Map<Long, Settled>> unpacked = new HashMap<>();
    return told ->
        Optional.ofNullable(
                unpacked
                    .computeIfAbsent(told.stream(), id -> unpack(byStream.getOrDefault(id, "")))
                    .get(told.sequence()))
            .map(
                one ->
                    Transfer.of(
                        told.stream(),
                        told.receipt(),
                        one.outcome,
                        one.version,
                        one.outcome != Outcome.UNKNOWN));
  }

  private static String pack(NavigableMap<Long, Settled> settled) {
    List<Map.Entry<Long, Settled>> all = new ArrayList<>(settled.entrySet());
    Out out = new Out();
    long next = 0;
    long version = 0;
    for (int from = 0, to = 1; from < all.size(); from = to++) {
      long first = all.get(from).getKey();
      Settled same = all.get(from).getValue();
      while (to < all.size() && all.get(to).equals(Map.entry(first + to - from, same))) {
        to++;
      }
      long skipped = first - next;
      out.unsigned(
          (long) (to - from) << 4
              | OUTCOMES.indexOf(same.outcome) << 2
              | (skipped == 0 ? 0 : 2)
              | (same.version == 0 ? 0 : 1));
      if (skipped != 0) {
        out.unsigned(skipped);
      }
      if (same.version != 0) {
        out.signed(same.version - version);
        version = same.version;
      }
      next = first + to - from;
    }
    return Base64.getEncoder().encodeToString(out.toArray());
  }

  private static NavigableMap<Long, Settled> unpack(String packed) {
    NavigableMap<Long, Settled> settled = new TreeMap<>();
    In in = new In(Base64.getDecoder().decode(packed));
    long next = 0;
    long version = 0;
    while (in.remaining() > 0) {
      long head = in.unsigned();
      next += (head & 2) == 0 ? 0 : in.unsigned();
      version += (head & 1) == 0 ? 0 : in.signed();
      Settled same = new Settled(OUTCOMES.get((int) (head >> 2 & 3)), (head & 1) * version);
      for (long left = head >> 4; left > 0; left--) {
        settled.put(next++, same);
      }
    }
    return settled;
  }
}
