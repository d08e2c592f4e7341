package io.ledgerwatch.cli.plan;

import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.SnapshotPeriod;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * The time that a snapshot of all members of a SQL store takes. Damage that one snapshot just
 * misses waits for the whole of the next, so two must fit into the time for a report.
 *
 * @param cores of the machines that the run starts its processes on
 * @param ownServers whether the members run on those too
 */
public record AuditTime(long accounts, int members, int auditors, long cores, boolean ownServers) {
  private static final Set<String> MEASURED = Set.of("postgresql", "mariadb", "mysql");
  private static final int THROWAWAY_MEMBERS = 3;

  /** The rest of the 30 s is for the search. */
  private static final double MOST_SECONDS = SnapshotPeriod.PROMISE.toSeconds() / 2.0;

  /** CPU time for a row, as measured in whole runs. See journal/large-banks.md. */
  private static final double SERVER_SECONDS = 0.6e-6;

  private static final double AUDITOR_SECONDS = 0.3e-6;

  /** Scans wait for each other and for heartbeats, so they kept 20 cores of 32 busy. */
  private static final double BUSY_SHARE = 0.625;

  /** Why a plan's bank is too large, after the key to change. */
  public static Optional<String> refusal(Plan plan) {
    Plan.Store store = plan.store();
    if (!MEASURED.contains(store.kind())) {
      return Optional.empty();
    }
    return new AuditTime(
            plan.bank().accounts(),
            store.throwaway() ? THROWAWAY_MEMBERS : store.endpoints().size(),
            plan.harness().auditors(),
            Footprint.cores(plan),
            store.throwaway())
        .refusal();
  }

  Optional<String> refusal() {
    double seconds = accounts * secondsPerAccount(auditors);
    if (seconds <= MOST_SECONDS) {
      return Optional.empty();
    }
    String why =
        String.format(
            Locale.ROOT,
            "one snapshot of %,d accounts would take about %.0f s, so damage at rest could not be reported within 30 s",
            accounts,
            Math.ceil(seconds));
    for (int more = auditors + 1; more <= PlanReader.MAX_NODES; more++) {
      if (accounts * secondsPerAccount(more) <= MOST_SECONDS) {
        return Optional.of("harness.auditors: %s; raise it to %s at least".formatted(why, more));
      }
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "bank.accounts: with %d auditors on %d cores, %s; lower it to under %,d",
            auditors,
            cores,
            why,
            (long) (MOST_SECONDS / secondsPerAccount(auditors))));
  }

  /** Either the cores are full, or each of a member's scans runs all the time. */
  private double secondsPerAccount(int withAuditors) {
    double here = AUDITOR_SECONDS + (ownServers ? SERVER_SECONDS : 0);
    // The leader reads nothing.
    int scans = Auditors.scansOfACopy(withAuditors - 1);
    return Math.max(members * here / cores, (SERVER_SECONDS + AUDITOR_SECONDS) / scans)
        / BUSY_SHARE;
  }
}
