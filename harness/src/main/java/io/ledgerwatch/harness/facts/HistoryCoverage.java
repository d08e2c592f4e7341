package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.facts.CopyCoverage.Point;
import io.ledgerwatch.harness.facts.CopyCoverage.Replaced;
import io.ledgerwatch.harness.facts.CopyCoverage.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Which windows are covered on each copy. Nobody files a gap: it is what no leader has covered, so
 * one that could not read a stretch is overruled by one that could.
 *
 * @param transfersBefore by window, how many transfers were verified shortly before the first gaps
 */
public record HistoryCoverage(Map<String, CopyCoverage> copies, Map<Long, Long> transfersBefore)
    implements Part<HistoryCoverage> {
  public static final HistoryCoverage NONE = new HistoryCoverage(Map.of());

  private static final int MAX_COUNTS = 16;

  private HistoryCoverage(Map<String, CopyCoverage> copies) {
    this(copies, Map.of());
  }

  public static HistoryCoverage of(String copy, CopyCoverage known) {
    return new HistoryCoverage(Map.of(copy, known));
  }

  /** The opening audit stands for all that came before its heartbeat. */
  public static HistoryCoverage openedAt(Progress opening) {
    Map<String, CopyCoverage> copies = new TreeMap<>();
    opening
        .positions()
        .keySet()
        .forEach(copy -> copies.put(copy, CopyCoverage.covering(Point.START, end(opening))));
    return new HistoryCoverage(copies);
  }

  public CopyCoverage on(String copy) {
    return copies.getOrDefault(copy, CopyCoverage.NONE);
  }

  @Override
  public HistoryCoverage merge(HistoryCoverage other) {
    Map<String, CopyCoverage> both = new TreeMap<>(copies);
    other.copies.forEach((copy, known) -> both.merge(copy, known, CopyCoverage::merge));
    TreeMap<Long, Long> counts = new TreeMap<>(transfersBefore);
    other.transfersBefore.forEach((window, count) -> counts.merge(window, count, Math::min));
    counts.keySet().stream().skip(MAX_COUNTS).toList().forEach(counts::remove);
    return new HistoryCoverage(both, counts);
  }

  /** Of what one step of the progress covers: notes where the step began, if it leaves a gap. */
  public HistoryCoverage counted(Progress from, long toWindow) {
    CopyCoverage before = CopyCoverage.covering(Point.START, end(from));
    boolean whole =
        copies.values().stream()
            .allMatch(one -> one.merge(before).gaps(new Point(toWindow, 0)).isEmpty());
    return whole
        ? this
        : new HistoryCoverage(copies, Map.of(from.window(), from.join().transfers()));
  }

  /** How many of the transfers that the audit went through came before the first gap, at least. */
  long verifiedOf(long audited, Facts facts) {
    OptionalLong first =
        gaps(facts).values().stream().mapToLong(its -> its.get(0).after().window()).min();
    // A folder of an earlier release has no counts, and keeps its figure.
    if (first.isEmpty() || transfersBefore.isEmpty()) {
      return audited;
    }
    Map.Entry<Long, Long> before = new TreeMap<>(transfersBefore).floorEntry(first.getAsLong());
    return before == null ? 0 : Math.min(audited, before.getValue());
  }

  /** See {@link Duty#HISTORY}. */
  List<Reason> undone(String copy, Facts facts) {
    Progress progress = facts.progress();
    return progress != null && progress.positions().containsKey(copy) && copies.containsKey(copy)
        ? List.of()
        : List.of(new Reason(ReasonCode.CLOSING_INCOMPLETE, copy + " was never audited."));
  }

  /** Each copy's first gap, and each copy that was replaced so often that it was hardly read. */
  @Override
  public List<Reason> doubts(Setting setting, Facts facts) {
    List<Reason> doubts = new ArrayList<>();
    gaps(facts)
        .forEach(
            (copy, gaps) ->
                doubts.add(
                    lost(
                        copy,
                        gaps.get(0).after().version(),
                        gaps.get(0).through().version(),
                        on(copy).refusal(gaps.get(0)))));
    Progress progress = facts.progress();
    long transfers = progress == null ? 0 : progress.join().transfers();
    copies.forEach(
        (copy, known) -> {
          Replaced replaced = known.replaced();
          if (replaced.names().size() == Replaced.MANY && 2 * replaced.unread() > transfers) {
            doubts.add(hardlyRead(copy, replaced, transfers));
          }
        });
    return doubts;
  }

  /** The gaps of each copy that has any, in order. */
  SortedMap<String, List<Stretch>> gaps(Facts facts) {
    SortedMap<String, List<Stretch>> gaps = new TreeMap<>();
    Progress progress = facts.progress();
    if (progress != null) {
      progress.positions().keySet().forEach(copy -> gaps.put(copy, on(copy).gaps(end(progress))));
    }
    gaps.values().removeIf(List::isEmpty);
    return gaps;
  }

  /** Why a gap between two of the members' positions bars a pass, with the store's words if any. */
  public Reason lost(String copy, long after, long through, String refusal) {
    if (refusal.equals(CopyCoverage.UNSHOWN)) {
      return new Reason(
          ReasonCode.HISTORY_LOST,
          "The history of %s was replaced between versions %d and %d, and no member's history showed all of those commits."
              .formatted(copy, after, through));
    }
    String cause =
        on(copy).served().isEmpty()
            ? "Its adapter cannot tell whether that history was replaced or lost; give the copy a"
                + " history token in Store.state (docs/adapters.md)."
            : "That history was not replaced, so it counts as lost.";
    return new Reason(
        ReasonCode.HISTORY_LOST,
        "%s no longer has versions that the audit needs, between %d and %d. %s%s"
            .formatted(
                copy,
                after,
                through,
                cause,
                refusal.isEmpty() ? "" : " The store said: " + refusal));
  }

  private static Reason hardlyRead(String copy, Replaced replaced, long transfers) {
    return new Reason(
        ReasonCode.HISTORY_LOST,
        "%s was replaced %d times or more, so its history showed only %d of %d transfers. A pass needs half of them."
            .formatted(copy, Replaced.MANY, transfers - replaced.unread(), transfers));
  }

  private static Point end(Progress progress) {
    return new Point(progress.window(), progress.position());
  }
}
