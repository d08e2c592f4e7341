package io.ledgerwatch.cli.stores;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Harms the reference store from outside. The promise check holds each verdict and finding against
 * its own record of what clients were told; docs/promise-check.md describes the scenarios.
 */
class RealFailuresIT {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "store-wiped",
        "tail-lost-with-log-and-workers",
        "store-and-log-restored",
        "tail-lost-workers-stay-down",
        "harness-loses-power",
        "fences-dropped",
        "crash-12-log-worker-store-sound",
        "primary-slips",
        "torn-replication-shared-versions",
        "one-scan-row-dropped"
      })
  void aFailureGetsTheRightVerdictCommitAndCopies(String scenario, @TempDir Path dir)
      throws Exception {
    Program.assumeInstalled("python3");
    String tool = Program.ROOT.resolve("tools/promises").toString();
    Program.start(dir, "python3", tool, "--out", "runs", "--only", scenario).expect(0);
  }
}
