package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some positions only stand in for one that nobody could give. Anomalies are sorted and grouped by
 * them, but a finding states no more than is known.
 */
final class StandIns {
  private static final String UNPLACED =
      "No member was there to give the commit's version, so only bounds are known.";

  private StandIns() {}

  /** The anomaly that speaks for an entry's cause, with bounds in place of such a position. */
  static Anomaly takenOut(Group entry, Setting setting, SearchExtent extent) {
    Event event = entry.cause();
    Anomaly anomaly = event.anomaly();
    Long commit = anomaly.commit();
    if (commit == null
        && event.exhibit() instanceof RowExhibit row
        && row.readBy() != null
        && !isDatedByHistory(row, anomaly.badAt())) {
      // A snapshot that was rolled back shows damage that came after its position.
      return bounded(
          anomaly,
          anomaly.goodThrough(),
          Math.max(anomaly.badAt(), firstReadBy(entry, row.key())),
          anomaly.remark());
    }
    if (commit == null) {
      return hasNoPlace(event.exhibit())
              || (anomaly.lost() == null && extent.standIns().contains(anomaly.badAt()))
          ? bounded(anomaly, anomaly.goodThrough(), Finding.UNBOUNDED, anomaly.remark())
          : anomaly;
    }
    // The audit has verified that commit, and no heartbeat is gone. Its money may still be there.
    if (event.exhibit() instanceof LossExhibit loss
        && loss.fork() == null
        && commit <= loss.after()
        && !extent.unweighed(setting, loss).isEmpty()) {
      return bounded(anomaly, 0, anomaly.badAt(), anomaly.remark());
    }
    List<PlacementExhibit.Write> writes =
        event.filings().stream()
            .flatMap(filing -> shown(filing.exhibit()))
            .flatMap(shown -> shown.receipts().stream())
            .filter(write -> write.commit() == commit)
            .toList();
    if (writes.isEmpty() || writes.stream().anyMatch(write -> write.after() == null)) {
      return anomaly.isPlaced() ? anomaly : throughItsWindow(event, setting);
    }
    long after = Objects.requireNonNull(writes.get(0).after());
    long through = anomaly.isPlaced() ? anomaly.badAt() : Finding.UNBOUNDED;
    for (String copy : setting.copies()) {
      OptionalLong own =
          event.filings().stream()
              .flatMap(filing -> shown(filing.exhibit()))
              .filter(shown -> shown.copy().equals(copy))
              .flatMap(shown -> shown.receipts().stream())
              .flatMap(write -> Stream.ofNullable(write.own()))
              .mapToLong(Long::longValue)
              .min();
      if (own.isPresent()) {
        return placed(
            anomaly.with(Anomaly.Blame.UNPROVEN),
            own.getAsLong(),
            after,
            through,
            "That version is %s's own.".formatted(copy));
      }
    }
    return bounded(anomaly, after, through, UNPLACED);
  }

  /** On any copy, since only their names decide which of two alike is the cause. */
  private static long firstReadBy(Group entry, long key) {
    return entry.events().stream()
        .flatMap(event -> event.filings().stream())
        .flatMap(
            filing ->
                filing.exhibit() instanceof RowExhibit row && row.key() == key
                    ? Stream.ofNullable(row.readBy())
                    : Stream.empty())
        .reduce(Finding.UNBOUNDED, Math::min);
  }

  /** A transfer that the first member lacks is sorted at the start of its window. */
  private static Anomaly throughItsWindow(Event event, Setting setting) {
    Anomaly anomaly = event.anomaly();
    long through =
        shown(event.exhibit())
            .filter(shown -> shown.copy().equals(setting.copies().get(0)))
            .mapToLong(shown -> shown.heartbeatAt() == 0 ? Finding.UNBOUNDED : shown.heartbeatAt())
            .reduce(anomaly.badAt(), Math::max);
    return placed(anomaly, anomaly.commit(), anomaly.goodThrough(), through, anomaly.remark());
  }

  /** Whether it is known only to follow some position. */
  private static boolean hasNoPlace(Exhibit exhibit) {
    return exhibit instanceof StepExhibit step
        ? step.grain() == StepExhibit.Grain.READS && step.position() != step.commit()
        : exhibit instanceof BranchExhibit branch && branch.unlisted() == null;
  }

  private static boolean isDatedByHistory(RowExhibit row, long position) {
    return row.observations().stream()
        .filter(one -> one.position() == position)
        .allMatch(
            one ->
                one.exact()
                    && one.source() != RowExhibit.Source.READ
                    && one.source() != RowExhibit.Source.LATER_READ);
  }

  private static Stream<PlacementExhibit.Shown> shown(Exhibit exhibit) {
    return exhibit instanceof PlacementExhibit placement
        ? placement.copies().stream()
        : Stream.empty();
  }

  private static Anomaly bounded(Anomaly anomaly, long after, long through, String remark) {
    return placed(anomaly, null, after, through, remark);
  }

  private static Anomaly placed(
      Anomaly anomaly, @Nullable Long commit, long after, long through, String remark) {
    return new Anomaly(
        anomaly.kind(),
        anomaly.copies(),
        anomaly.examined(),
        anomaly.blame(),
        commit,
        after,
        through,
        anomaly.transfers(),
        anomaly.accounts(),
        anomaly.lost(),
        remark);
  }
}
