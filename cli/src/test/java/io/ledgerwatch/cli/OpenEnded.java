package io.ledgerwatch.cli;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.cli.node.RunConnection;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A run whose load lasts until a test has done its steps, however slow the machine is. */
public final class OpenEnded {
  public static final List<String> SETTINGS = List.of("duration=10m", "pass.min_load=0");

  private static final long TRANSFERS_AFTER = 300;

  private OpenEnded() {}

  /** Lets some more transfers commit, so that they meet what the test did, and ends the load. */
  public static void finish(Path run) throws IOException {
    finish(run, TRANSFERS_AFTER);
  }

  public static void finish(Path run, long transfers) throws IOException {
    long before = Report.read(run).transfers().committed();
    await()
        .atMost(Program.PATIENCE)
        .until(
            () -> Report.read(run),
            now -> isClosing(now) || now.transfers().committed() > before + transfers);
    endLoad(run);
  }

  /** Tells the auditors what a leader would when the time is up. */
  public static void endLoad(Path run) {
    RunFolder folder = new RunFolder(run);
    Wiring wiring = Wiring.read(folder);
    try (RunConnection connection = RunConnection.client(folder, wiring)) {
      RunObserver observer =
          new RunObserver(wiring.spec(), connection.network(), true, System::nanoTime);
      Facts closing = Facts.of(Phase.CLOSING, RunClock.ZERO);
      await()
          .atMost(Program.PATIENCE)
          .until(
              () -> {
                observer
                    .poll()
                    .join()
                    .ifPresent(known -> observer.recall(known.saved().learn(closing)));
                return isClosing(Report.read(run));
              });
    }
  }

  private static boolean isClosing(Report report) {
    return report.ended() || report.progress().phase() == Phase.CLOSING;
  }
}
