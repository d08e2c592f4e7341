package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.harness.check.Stage;

/** Measures how long the work of one stage waits, and tells that stage's {@link StageRate}. */
interface Gauge {
  /**
   * Takes the stage as it stands.
   *
   * @param planIsMet whether the plan's rate has proved to be within reach
   */
  void see(Stage stage, boolean planIsMet, long now);

  StageRate rate();

  /** How far its oldest work is overdue, by the audit's own doing. */
  double backlogSeconds();

  /** Whether it is the store's work that it waits for, and not the audit's. */
  default boolean waitsForTheStore() {
    return false;
  }
}
