package io.ledgerwatch.cli.stores;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short form of docs/promise-check.md, whose recorder is a store wrapper in a jar. */
@Tag("several-runs")
class PromisesIT {
  private static final Path TOOL = Program.ROOT.resolve("tools/promises");

  @Test
  void realRunsKeepEveryPromiseAndDoctoredOnesDoNot(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    Program.assumeInstalled("python3");
    Program.start(dir, "python3", TOOL.toString(), "--short", "--out", "runs").expect(0);
    Program.start(dir, "python3", TOOL.resolve("test_doctored.py").toString(), "runs").expect(0);
  }
}
