package io.ledgerwatch.report;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Tenth;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A run whose clock and readings a test sets, feeding a real reporter. */
public final class FakeRun {
  public static final Instant START = Instant.parse("2027-01-05T02:00:07Z");
  public static final List<String> COPIES =
      List.of("primary", "replica-1", "replica-2", "follower");

  /** Odd and above 2^53, so that a double cannot hold it. */
  public static final long BIG_VERSION = 7_654_321_987_654_321_001L;

  public final Reporter reporter;
  public Report latest;
  public long millis;
  public long committed;
  public long unverified;
  public long drift;
  public long waitMicros = 9000;
  public List<Finding> findings = List.of();
  public List<RunState.Pause> pauses = List.of();
  public RunState.Ending ending;
  public boolean opening;
  public List<String> warnings = List.of();

  private final List<Tenth> tenths = new ArrayList<>();
  private final List<Outage> outages = new ArrayList<>();

  public FakeRun(View... views) {
    this(Objectives.NONE, views);
  }

  public FakeRun(Objectives objectives, View... views) {
    List<View> all = new ArrayList<>(List.of(views));
    all.add(report -> latest = report);
    reporter =
        new Reporter(
            new Reporter.Setup(
                ReportJson.MAPPER.readTree(
                    "{\"seed\": 1, \"harness\": {\"worker_nodes\": 2}, \"store\": {\"kind\": \"reference\"},"
                        + " \"followers\": [{\"name\": \"follower\"}]}"),
                Duration.ofSeconds(60),
                23,
                COPIES,
                objectives),
            () -> START.plusMillis(millis),
            all);
  }

  /**
   * Lets time pass in which workers record so many commits a tenth, each answered after so long.
   */
  public FakeRun serve(long forMillis, long commits, long micros) {
    for (long at = millis; at < millis + forMillis; at += Tenth.MILLIS) {
      tenths.add(new Tenth(at, commits, commits, Map.of(micros, commits)));
    }
    return after(forMillis, commits * forMillis / Tenth.MILLIS);
  }

  /** Lets time pass in which nothing commits. */
  public FakeRun stop(long forMillis, Outage.Cause cause) {
    outages.add(new Outage(millis, forMillis, cause));
    reporter.outages(List.copyOf(outages), 0);
    return after(forMillis, 0);
  }

  public void measure(WorkerRecords.Extent extent) {
    reporter.measure(new WorkerRecords(tenths::stream, extent));
  }

  public Report pass() {
    ending = new RunState.Ending(Verdict.PASS, List.of());
    after(0, 0).measure(WorkerRecords.Extent.ALL_WORKERS);
    return reporter.finish(List.of());
  }

  /** Lets a second pass in which this many transfers commit. */
  public FakeRun second(long commits) {
    return after(1000, commits);
  }

  private FakeRun after(long moreMillis, long commits) {
    millis += moreMillis;
    committed += commits;
    reporter.state(
        new RunState(
            "auditor-1",
            true,
            ending == null ? RunState.Phase.LOAD : RunState.Phase.ENDED,
            opening ? null : START,
            millis,
            millis,
            new Counts(committed, committed / 4, 7, 2),
            2,
            Map.of(
                "primary",
                committed,
                "replica-1",
                committed,
                "replica-2",
                committed,
                "follower",
                committed),
            Map.of(Check.TOTAL, committed, Check.COMMITS, committed),
            committed - unverified,
            ReadCounts.of("replica-1", 3 * committed, 0, 80)
                .plus(ReadCounts.of("primary", 0, 0, 60))
                .plus(ReadCounts.ofWorkers(0, new ReadCounts.LeftOut(12))),
            findings,
            pauses,
            List.of("The store has no row history."),
            warnings,
            new RunState.Gauges(
                Map.of("primary", 0L, "replica-2", drift),
                300,
                50,
                0.1,
                6,
                new RunState.Waits(4000, 8000, waitMicros),
                Pace.NONE),
            ending));
    reporter.publish();
    return this;
  }

  /** So many acknowledged transfers, of 4 each, that the primary has lost. */
  public static Finding loss(String id, long transfers) {
    return new Finding(
        id,
        "lost-history",
        Check.LEDGER,
        "The primary went back.",
        List.of("primary"),
        500L,
        true,
        499,
        500,
        1,
        List.of(),
        List.of(),
        List.of(),
        START.plusSeconds(20),
        START.plusMillis(20_300),
        List.of(),
        new Finding.Lost(transfers, 4 * transfers, true),
        null);
  }

  /** A credit of 4 that replica-2 dropped; its row for that account holds {@code row}. */
  public static Finding finding(String id, Long commit, String summary, String row) {
    Map<String, String> rows = new HashMap<>(Map.of("primary", "104", "replica-1", "104"));
    rows.put("replica-2", row);
    long badAt = commit == null ? 500 : commit;
    return new Finding(
        id,
        "torn-commit",
        Check.COMMITS,
        summary,
        List.of("replica-2"),
        commit,
        true,
        badAt - 1,
        badAt,
        1,
        List.of(new Transfer(1, 5012, 3, 99, 4, Outcome.COMMITTED, badAt, false)),
        List.of(new Finding.Account(99, 104L, rows)),
        List.of("Split the window 16 ways.", summary),
        START.plusSeconds(20),
        START.plusMillis(20_300),
        List.of(),
        null,
        null);
  }
}
