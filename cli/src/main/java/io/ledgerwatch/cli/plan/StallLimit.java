package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.harness.RunSpec;
import java.time.Duration;

/**
 * For how long a run may stay in one phase with no load and nothing verified. Its lead auditors
 * give up an opening or a close long before that, so this only guards against a harness that hangs.
 */
public final class StallLimit {
  private StallLimit() {}

  public static Duration of(Plan plan) {
    long slowestFill = plan.bank().accounts() / plan.store().traits().speed().slowestFill();
    return plan.pass()
        .maxPause()
        .plus(RunSpec.FLEET_START_UP)
        .plus(plan.harness().auditDelay())
        .plusSeconds(slowestFill)
        .plus(CheckQuery.timeFor(plan.checks()));
  }
}
