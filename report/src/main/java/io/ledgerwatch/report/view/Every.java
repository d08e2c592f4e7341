package io.ledgerwatch.report.view;

import io.ledgerwatch.report.Report;
import java.time.Duration;
import java.time.Instant;

/** Paces a view by the times of its reports. A clock that is set back counts as time passing. */
final class Every {
  private Instant last = Instant.EPOCH;

  /** Says yes if there is news, or once a period has passed since the last yes. */
  boolean due(Report report, Duration period, boolean news) {
    boolean due = news || Duration.between(last, report.updatedAt()).abs().compareTo(period) >= 0;
    last = due ? report.updatedAt() : last;
    return due;
  }
}
