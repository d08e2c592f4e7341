package io.ledgerwatch.harness.log;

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
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;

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

  /** Run folders store each one's place in this list, or {@link #LEFT_OUT}. */
  private static final List<Outcome> OUTCOMES =
      List.of(Outcome.UNKNOWN, Outcome.ABORTED, Outcome.COMMITTED);

  private static final int LEFT_OUT = 3;

  /**
   * Beyond so many entries, the last one of an outline also spans what lies between the rest. In
   * place of a version, it then has a checksum of the sequence numbers that it stands for.
   */
  private static final int OUTLINE_ENTRIES = 16;

  /** The transfers from one sequence number and below another, which were all settled alike. */
  private record Entry(long first, long end, int outcome, long version) {
    static final BinaryOperator<Entry> MORE_DEFINITE =
        BinaryOperator.maxBy(
            Comparator.comparing((Entry one) -> one.outcome != LEFT_OUT)
                .thenComparingInt(Entry::outcome)
                .thenComparingLong(Entry::version));

    static Entry of(Transfer one) {
      long sequence = one.sequence();
      return new Entry(sequence, sequence + 1, OUTCOMES.indexOf(one.outcome()), one.version());
    }

    Stream<Entry> singly() {
      return LongStream.range(first, end).mapToObj(at -> new Entry(at, at + 1, outcome, version));
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Settlements {
    byStream = new TreeMap<>(byStream);
  }

  /** Releases up to 0.6.0 stored this list itself. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Settlements of(List<Transfer> transfers) {
    Map<Long, String> packed = new HashMap<>();
    transfers.stream()
        .collect(Collectors.groupingBy(Transfer::stream))
        .forEach((stream, its) -> packed.put(stream, pack(inOrder(its.stream().map(Entry::of)))));
    return new Settlements(packed);
  }

  /**
   * The outcomes of the first streams, as far as they fit in some bytes. Each other stream gets an
   * outline, which says only which of its transfers are left out.
   *
   * @param streams the settlements of each, by sequence number
   */
  public static Settlements within(long bytes, List<List<Transfer>> streams) {
    Map<Long, String> packed = new HashMap<>();
    long room = bytes;
    for (List<Transfer> its : streams.stream().filter(some -> !some.isEmpty()).toList()) {
      List<Entry> entries = joined(its.stream().map(Entry::of));
      String whole = pack(entries);
      String outline = pack(outline(entries));
      long more = (long) whole.length() - outline.length();
      packed.put(its.get(0).stream(), more <= room ? whole : outline);
      room -= more <= room ? more : 0;
    }
    return new Settlements(packed);
  }

  public Settlements merge(Settlements other) {
    Map<Long, String> both = new HashMap<>(byStream);
    other.byStream.forEach((stream, theirs) -> both.merge(stream, theirs, Settlements::merge));
    return new Settlements(both);
  }

  /**
   * Once all that an entry of an outline stands for is settled, the rest of what it spans is on
   * record. Only its checksum can tell, as a disk's closure may lack any of the settlements.
   */
  private static String merge(String one, String other) {
    if (one.equals(other)) {
      return one;
    }
    List<Entry> both =
        Stream.of(one, other).flatMap(packed -> unpack(packed).values().stream()).toList();
    NavigableSet<Long> settled =
        sequences(both.stream().filter(its -> its.outcome != LEFT_OUT))
            .collect(Collectors.toCollection(TreeSet::new));
    Predicate<Entry> filled =
        its ->
            its.outcome == LEFT_OUT
                && its.version == checksum(settled.subSet(its.first, its.end).stream());
    return pack(inOrder(both.stream().filter(filled.negate()).flatMap(Entry::singly)));
  }

  private static Stream<Long> sequences(Stream<Entry> entries) {
    return entries.flatMap(one -> LongStream.range(one.first, one.end).boxed());
  }

  /** It is never 0. */
  private static long checksum(Stream<Long> sequences) {
    Out out = new Out();
    sequences.forEachOrdered(out::unsigned);
    CRC32 sum = new CRC32();
    sum.update(out.toArray());
    return sum.getValue() + 1;
  }

  public Finder finder() {
    return new Finder(byStream);
  }

  /** Looks up the transfers that replies tell of. It unpacks each stream once. */
  public static final class Finder {
    private final Map<Long, String> packed;
    private final Map<Long, NavigableMap<Long, Entry>> unpacked = new HashMap<>();

    private Finder(Map<Long, String> packed) {
      this.packed = packed;
    }

    public Optional<Transfer> settlement(Transfer told) {
      return entry(told)
          .filter(one -> one.outcome != LEFT_OUT)
          .map(
              one -> {
                Outcome outcome = OUTCOMES.get(one.outcome);
                return Transfer.of(
                    told.stream(),
                    told.receipt(),
                    outcome,
                    one.version,
                    outcome != Outcome.UNKNOWN);
              });
    }

    /** Whether it may have a settlement that only the log's closures tell of. */
    public boolean isLeftOut(Transfer told) {
      return entry(told).filter(one -> one.outcome == LEFT_OUT).isPresent();
    }

    private Optional<Entry> entry(Transfer told) {
      return Optional.ofNullable(
              unpacked
                  .computeIfAbsent(told.stream(), stream -> unpack(packed.getOrDefault(stream, "")))
                  .floorEntry(told.sequence()))
          .map(Map.Entry::getValue)
          .filter(one -> told.sequence() < one.end);
    }
  }

  private static List<Entry> outline(List<Entry> entries) {
    List<Entry> all =
        joined(entries.stream().map(one -> new Entry(one.first, one.end, LEFT_OUT, 0)));
    if (all.size() <= OUTLINE_ENTRIES) {
      return all;
    }
    int last = OUTLINE_ENTRIES - 1;
    long checksum = checksum(sequences(all.stream().skip(last)));
    Entry rest = new Entry(all.get(last).first, all.get(all.size() - 1).end, LEFT_OUT, checksum);
    return Stream.concat(all.stream().limit(last), Stream.of(rest)).toList();
  }

  /** Takes entries of one transfer each, of which the more definite stays. */
  private static List<Entry> inOrder(Stream<Entry> single) {
    return joined(
        single
            .collect(Collectors.toMap(Entry::first, one -> one, Entry.MORE_DEFINITE, TreeMap::new))
            .values()
            .stream());
  }

  private static List<Entry> joined(Stream<Entry> inOrder) {
    List<Entry> all = new ArrayList<>();
    inOrder.forEachOrdered(
        next -> {
          Entry last = all.isEmpty() ? next : all.get(all.size() - 1);
          if (last.end == next.first
              && last.outcome == next.outcome
              && last.version == next.version) {
            all.set(all.size() - 1, new Entry(last.first, next.end, next.outcome, next.version));
          } else {
            all.add(next);
          }
        });
    return all;
  }

  private static String pack(List<Entry> entries) {
    Out out = new Out();
    long next = 0;
    long version = 0;
    for (Entry entry : entries) {
      long skipped = entry.first - next;
      out.unsigned(
          (entry.end - entry.first) << 4
              | entry.outcome << 2
              | (skipped == 0 ? 0 : 2)
              | (entry.version == 0 ? 0 : 1));
      if (skipped != 0) {
        out.unsigned(skipped);
      }
      if (entry.version != 0) {
        out.signed(entry.version - version);
        version = entry.version;
      }
      next = entry.end;
    }
    return Base64.getEncoder().encodeToString(out.toArray());
  }

  /** By their first sequence numbers. */
  private static NavigableMap<Long, Entry> unpack(String packed) {
    NavigableMap<Long, Entry> entries = new TreeMap<>();
    In in = new In(Base64.getDecoder().decode(packed));
    long next = 0;
    long version = 0;
    while (in.remaining() > 0) {
      long head = in.unsigned();
      long first = next + ((head & 2) == 0 ? 0 : in.unsigned());
      version += (head & 1) == 0 ? 0 : in.signed();
      next = first + (head >> 4);
      entries.put(first, new Entry(first, next, (int) (head >> 2 & 3), (head & 1) * version));
    }
    return entries;
  }
}
