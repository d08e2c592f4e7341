package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.plan.PlanFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunProcessTest {
  @Test
  void theResultOfARunThatWasRefusedQuotesTheRefusal(@TempDir Path dir) throws IOException {
    RunProcess run = new RunProcess(dir, "seed-1", PlanFile.quick().plan());
    assertThat(run.endingWithNoReport(2)).endsWith("see seed-1.log.");
    Files.writeString(run.log(), "opening\nledgerwatch: store: member-1 did not start\n  more\n");
    assertThat(run.endingWithNoReport(2)).endsWith("It said: store: member-1 did not start");
  }
}
