package io.ledgerwatch.cli.plan;

import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.audit.workload.Operation;
import io.ledgerwatch.audit.workload.Terms;

/** Reads the keys that ask for more than transfers between two accounts. */
final class MixReader {
  /** With less, a run would hardly commit each kind of operation on a hold. */
  private static final double LEAST_HOLDS = 0.01;

  private MixReader() {}

  static Terms addTo(Terms terms, PlanTable root, long accounts) {
    PlanTable bank = root.table("bank");
    PlanTable load = root.table("load");
    Mix mix =
        new Mix(
            load.count("legs", 2, 2, Operation.MOST_LEGS),
            bank.count("currencies", 1, 1, Mix.MOST_CURRENCIES),
            load.decimal("holds", 0, 1),
            load.flag("shared_limits", false));
    if (accounts < mix.leastAccounts()) {
      throw bank.expected(
          "accounts", "at least load.legs times bank.currencies, " + mix.leastAccounts());
    }
    if (terms.fee() > 0 && (mix.legs() > 2 || mix.currencies() > 1)) {
      throw load.error(
          "fee",
          "is a third leg in one currency, so it cannot go with load.legs or bank.currencies");
    }
    if (mix.holds() > 0 && mix.holds() < LEAST_HOLDS) {
      throw load.expected("holds", "0, or a share from " + LEAST_HOLDS + " to 1");
    }
    if (mix.sharedLimits() && mix.holds() == 0) {
      throw load.error("shared_limits", "needs load.holds: it is holds that share the limits");
    }
    if (mix.sharedLimits() && !root.table("store").flag("history", true)) {
      throw load.error("shared_limits", "needs store.history: a limit is checked at every commit");
    }
    if (mix.holds() > 0 && !terms.custom() && root.table("store").table("options").has("setup")) {
      throw load.error(
          "holds",
          "needs load.style = \"custom\" beside a setup: your functions place and end the holds");
    }
    return terms.with(mix);
  }
}
