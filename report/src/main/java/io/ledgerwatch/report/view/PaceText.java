package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.report.Words;
import java.util.Optional;

/** Who set the pace of a run's load, in words. */
final class PaceText {
  private PaceText() {}

  /** Empty before any load, and for a report that does not say. */
  static Optional<String> of(Pace pace) {
    long millis = pace.planMillis() + pace.storeMillis() + pace.auditMillis();
    if (millis == 0) {
      return Optional.empty();
    }
    StringBuilder text = new StringBuilder("set by the " + Words.name(pace.setBy()));
    if (pace.setBy() == Pace.Setter.STORE && pace.suggestsAnotherBank()) {
      text.append(
          "; %d%% of the attempts aborted while it was up, so more bank.accounts, a lower load.skew or a larger bank.total may raise the rate"
              .formatted(pace.abortedPercent()));
    }
    if (pace.auditMillis() > 0) {
      text.append(
          "; the audit held the load back for %s of %s, most of all for its stage \"%s\""
              .formatted(Words.span(pace.auditMillis()), Words.span(millis), pace.slowestStage()));
    }
    if (pace.snapshotsSpacedMillis() > 0) {
      text.append("; to leave room for the load, snapshots were up to ")
          .append(Words.span(pace.snapshotsSpacedMillis()))
          .append(" apart");
    }
    return Optional.of(text.toString());
  }

  /** To follow the rate of the moment. */
  static String limit(Pace pace) {
    return pace.grantedPerSecond() == 0
        ? ""
        : " (the audit allows " + Words.count(pace.grantedPerSecond()) + "/s)";
  }
}
