package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.facts.Buckets;
import io.ledgerwatch.harness.facts.Part;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What each copy's history held when readers first listed it, from one heartbeat to a later one.
 * The audit may list it much later, and a copy that has mended its past by then must not look
 * sound.
 *
 * @param verified the window that the audit has verified
 * @param stretches in the order of their heartbeats
 */
public record FirstLists(long verified, List<Listing> stretches) implements Part<FirstLists> {
  public static final FirstLists NONE = new FirstLists(0, List.of());

  /** For the report of a run in which it was ever {@link #isFull}. */
  public static final String OVERFLOW =
      "While the audit was minutes behind, not all that readers first listed of the copies' histories was kept. A copy that changed that part of its past before the audit read it can have been missed.";

  /** A list that was on its way while its window was verified is still compared. */
  public static final int WINDOWS_OF_GRACE = 8;

  /** Minutes of a dozen areas. The load pauses before the audit falls that far behind. */
  private static final int MAX_STRETCHES = 16_384;

  /** The newest slice changes with every listing, and then goes to every node again. */
  private static final int HEARTBEATS_IN_A_SLICE = 4;

  private static final Comparator<Listing> IN_ORDER =
      Comparator.<Listing>comparingLong(one -> one.stretch.end.ordinal())
          .thenComparing(one -> one.stretch.copy)
          .thenComparingInt(Listing::part)
          .thenComparingLong(one -> one.stretch.after)
          .thenComparing(Listing::continues)
          .thenComparing(one -> one.sums.accounts() == null)
          .thenComparingLong(one -> one.stretch.start.ordinal())
          .thenComparing(Listing::toString);

  /**
   * A copy's history above one position, through that of a heartbeat.
   *
   * @param parts how many areas the copy is read in
   * @param start the heartbeat at {@code after}; {@link Heartbeat#NONE} if its reader has not seen
   *     it
   */
  public record Stretch(
      String copy, int parts, long after, long through, Heartbeat start, Heartbeat end) {
    private Stretch byPosition() {
      return new Stretch(copy, parts, after, through, Heartbeat.NONE, end);
    }
  }

  /**
   * What one area had in a stretch.
   *
   * @param continues whether the copy is known to have taken nothing back since the stretch before
   */
  public record Listing(Stretch stretch, int part, ListedSums sums, boolean continues) {
    /** With the listing that continues it. */
    public Listing and(Listing next) {
      Stretch both =
          new Stretch(
              stretch.copy,
              stretch.parts,
              stretch.after,
              next.stretch.through,
              stretch.start,
              next.stretch.end);
      return new Listing(both, part, sums.plus(next.sums), continues);
    }

    public boolean isContinuedBy(Listing next) {
      return next.continues && next.stretch.after == stretch.through;
    }

    private boolean isNeededAfter(long verified) {
      return stretch.end.ordinal() > verified - WINDOWS_OF_GRACE;
    }

    private Listing beside(Listing other) {
      return new Listing(stretch, part, sums.plus(other.sums), continues && other.continues);
    }
  }

  /** In order, the stretches that were listed in every area of a copy, each added up over them. */
  public List<Listing> ofWhole(String copy) {
    Map<Stretch, Map<Integer, List<Listing>>> byPart = new LinkedHashMap<>();
    for (Listing one : stretches) {
      if (one.stretch.copy.equals(copy)) {
        byPart
            .computeIfAbsent(one.stretch.byPosition(), first -> new TreeMap<>())
            .computeIfAbsent(one.part, first -> new ArrayList<>())
            .add(one);
      }
    }
    return byPart.entrySet().stream()
        .filter(one -> one.getValue().size() == one.getKey().parts)
        .flatMap(one -> addUp(one.getValue().values()))
        .toList();
  }

  /** Two nodes may have got different lists of one area. Each of them goes into some sum. */
  private static Stream<Listing> addUp(Collection<List<Listing>> parts) {
    return IntStream.range(0, parts.stream().mapToInt(List::size).max().orElse(0))
        .mapToObj(
            turn ->
                parts.stream()
                    .map(lists -> lists.get(turn % lists.size()))
                    .reduce(Listing::beside)
                    .orElseThrow());
  }

  @Override
  public FirstLists merge(FirstLists other) {
    long further = Math.max(verified, other.verified);
    List<Listing> both = new ArrayList<>(stretches.subList(firstNeeded(further), stretches.size()));
    // Readers add one listing at a time, several times a second, to as many as the backlog has.
    for (Listing one : other.stretches) {
      int at =
          Collections.binarySearch(both, one, (a, b) -> a.equals(b) ? 0 : IN_ORDER.compare(a, b));
      if (at < 0 && one.isNeededAfter(further)) {
        both.add(-at - 1, one);
      }
    }
    return new FirstLists(
        further,
        Collections.unmodifiableList(both.subList(0, Math.min(both.size(), MAX_STRETCHES))));
  }

  private int firstNeeded(long verifiedWindow) {
    return (int) stretches.stream().takeWhile(one -> !one.isNeededAfter(verifiedWindow)).count();
  }

  /** Whether it takes no later listing until the audit has verified more. */
  public boolean isFull() {
    return stretches.size() == MAX_STRETCHES;
  }

  @Override
  public List<FirstLists> slices() {
    return Stream.concat(
            Stream.of(new FirstLists(verified, List.of())),
            Buckets.inRuns(
                stretches,
                one -> one.stretch.end.ordinal() / HEARTBEATS_IN_A_SLICE,
                run -> new FirstLists(0, run)))
        .toList();
  }

  @Override
  public boolean canWait() {
    return true;
  }
}
