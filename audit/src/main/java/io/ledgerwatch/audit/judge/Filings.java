package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.Retraction;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The exhibits of a run. The set only grows, apart from a bound that is applied in a fixed order,
 * so nodes can merge theirs in any order.
 */
public final class Filings {
  /** For each kind of anomaly and set of copies, the earliest stay. */
  private static final int MAX_OF_A_KIND = 12;

  /**
   * So many of each copy's wrong rows with the lowest keys stay too. Copies with the same damage
   * then have a row in common, which their earliest need not be.
   */
  public static final int LOWEST_ROWS = 2;

  private static final Comparator<Filing> FULLEST =
      Comparator.<Filing>comparingLong(filing -> -filing.exhibit().fullness())
          .thenComparing(filing -> filing.exhibit().awaitsABound())
          // A step that no member shows is placed after all that is known to precede it.
          .thenComparingLong(
              filing -> filing.exhibit() instanceof StepExhibit step ? -step.position() : 0)
          .thenComparingLong(filing -> settledAt(filing.exhibit()))
          .thenComparingLong(filing -> placedAt(filing.exhibit()))
          .thenComparingLong(
              filing -> filing.exhibit() instanceof LossExhibit loss ? -loss.after() : 0)
          .thenComparing(Filing::namedAt)
          .thenComparing(Filing::toString);

  private static final Comparator<Heartbeat> EARLIER =
      Comparator.comparingLong(Heartbeat::ordinal).thenComparingLong(Heartbeat::floor);

  private Filings() {}

  /** Joins two sets, and leaves out exhibits that show no anomaly or rest on a retracted read. */
  public static List<Filing> merge(Judge judge, List<Filing> some, List<Filing> others) {
    Map<String, Filing> bySubject = new TreeMap<>();
    List<Filing> all = Stream.concat(some.stream(), others.stream()).toList();
    List<Exhibit.Lack> retracted = ReadRule.retracted(all);
    all.stream()
        .filter(filing -> Collections.disjoint(filing.exhibit().restsOn(), retracted))
        .filter(filing -> !judge.anomalies(filing.exhibit()).isEmpty())
        .forEach(
            filing ->
                bySubject.merge(filing.exhibit().subject(), filing, (a, b) -> fuller(judge, a, b)));
    Map<List<Object>, Integer> counts = new HashMap<>();
    List<Filing> kept = new ArrayList<>();
    bySubject.values().stream()
        .map(filing -> Map.entry(first(judge, filing), filing))
        .sorted(Map.Entry.comparingByKey(Grouping.EARLIEST))
        .forEachOrdered(
            entry -> {
              Anomaly first = entry.getKey();
              // What has no place on the members yet sorts early, and may belong anywhere later.
              List<Object> kind =
                  List.of(
                      first.kind(),
                      first.copies(),
                      first.isPlaced(),
                      Lending.secondLender(entry.getValue().exhibit()));
              if (isExtended(entry.getValue().exhibit())
                  || outvotesTheReply(entry.getValue().exhibit(), first)
                  || entry.getValue().exhibit() instanceof Retraction
                  || counts.merge(kind, 1, Integer::sum) <= MAX_OF_A_KIND
                  || isALowestRow(entry.getValue().exhibit(), bySubject.values())) {
                kept.add(entry.getValue());
              }
            });
    return List.copyOf(kept);
  }

  private static boolean isALowestRow(Exhibit exhibit, Collection<Filing> all) {
    return exhibit instanceof RowExhibit row
        && all.stream()
                .filter(
                    one ->
                        one.exhibit() instanceof RowExhibit other
                            && other.copy().equals(row.copy())
                            && other.key() < row.key())
                .count()
            < LOWEST_ROWS;
  }

  /**
   * Whether it shows a transfer after the heartbeat. If it went, another node's shorter exhibit
   * would come back, which says that the transfer is missing. A search extends only a few in each
   * window.
   */
  private static boolean isExtended(Exhibit exhibit) {
    return exhibit instanceof PlacementExhibit placement
        && placement.copies().stream()
            .anyMatch(
                shown ->
                    shown.heartbeatAt() > 0
                        && shown.receipts().stream()
                            .anyMatch(write -> write.slot().own() > shown.heartbeatAt()));
  }

  /**
   * Whether it blames the member whose number the worker was told. If it went, an exhibit of only
   * two members could come back, in which that reply breaks the tie against the sound one.
   */
  private static boolean outvotesTheReply(Exhibit exhibit, Anomaly first) {
    return first.kind() == Kind.RENUMBERED
        && exhibit instanceof PlacementExhibit placement
        && placement.logged() != null
        && placement.logged().version() > 0
        && placement.logged().version() != first.badAt();
  }

  /** Reads put a transfer at the end of its window, until its slot has been asked for alone. */
  private static long placedAt(Exhibit exhibit) {
    return exhibit instanceof PlacementExhibit placement
        ? placement.copies().stream()
            .flatMap(shown -> shown.receipts().stream())
            .filter(write -> write.position() == write.commit() && write.after() == null)
            .mapToLong(PlacementExhibit.Write::position)
            .min()
            .orElse(Long.MAX_VALUE)
        : 0;
  }

  /** A loss may turn out to begin earlier, with a transfer whose place no reply gave. */
  private static long settledAt(Exhibit exhibit) {
    return exhibit instanceof LossExhibit loss
            && loss.first() != null
            && loss.first().settled()
            && loss.position() > 0
        ? loss.position()
        : Long.MAX_VALUE;
  }

  /** The fuller exhibit, with the times at which the same was first known. */
  private static Filing fuller(Judge judge, Filing one, Filing other) {
    Filing best =
        Collections.min(
            List.of(fromTheFirstFork(one, other), fromTheFirstFork(other, one)), FULLEST);
    boolean sameName = Objects.equals(first(judge, one).commit(), first(judge, other).commit());
    return new Filing(
        best.exhibit(),
        best.check(),
        Collections.min(List.of(one.reportedAt(), other.reportedAt())),
        sameName ? Collections.min(List.of(one.namedAt(), other.namedAt())) : best.namedAt(),
        best.steps());
  }

  /**
   * A node that had not heard of a fork may see a later one, between heartbeats of the two sides.
   * What that one was built on did not survive from before the loss.
   */
  private static Filing fromTheFirstFork(Filing filing, Filing other) {
    if (filing.exhibit() instanceof LossExhibit loss
        && loss.fork() != null
        && other.exhibit() instanceof LossExhibit theirs
        && theirs.fork() != null
        && EARLIER.compare(theirs.fork().builtOn(), loss.fork().builtOn()) < 0) {
      return filing.with(loss.with(theirs.fork()).after(theirs.after()));
    }
    return filing;
  }

  private static Anomaly first(Judge judge, Filing filing) {
    return Collections.min(judge.anomalies(filing.exhibit()), Grouping.EARLIEST);
  }
}
