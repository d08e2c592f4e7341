package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.DropsExhibit;
import java.util.List;

/** A follower that leaves out a change to one of the run's rows has applied part of a commit. */
final class DropRule {
  private DropRule() {}

  static List<Anomaly> anomalies(DropsExhibit dropped) {
    long count = dropped.is() - dropped.was();
    String remark =
        "By its own count it has left out "
            + count
            + (dropped.markers()
                ? " of the heartbeats, which move no money. Its reader's log names the commits."
                : " of the changes that it was sent. Its log may name the commits; with a history of"
                    + " its own, the run would.");
    return count <= 0
        ? List.of()
        : List.of(
            Anomaly.between(
                dropped.markers() ? Kind.MISSING_COMMIT : Kind.MISSING_LEG,
                dropped.copy(),
                dropped.after(),
                dropped.through(),
                List.of(),
                remark));
  }

  /**
   * The count also rises for a row that an earlier fault has taken away, and that fault says more.
   * A wrong read says less: it has met the row that was left out.
   */
  static boolean explains(Event cause, Event effect) {
    Event other = cause.exhibit() instanceof DropsExhibit ? effect : cause;
    return cause.copies().containsAll(effect.copies())
        && !effect.copies().isEmpty()
        && !(other.exhibit() instanceof DropsExhibit)
        && other.is(Kind.WRONG_READ) == other.equals(effect)
        && effect.anomaly().badAt() > cause.anomaly().goodThrough();
  }
}
