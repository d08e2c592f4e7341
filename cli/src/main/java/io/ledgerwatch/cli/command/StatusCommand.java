package io.ledgerwatch.cli.command;

import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.report.view.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Shows a run from its report, so it works during the run and after it. */
@Command(
    name = "status",
    description = "Shows how far a run has got, or how it ended. Exits 0 whatever the verdict.")
public final class StatusCommand implements Runnable {
  @Parameters(paramLabel = "DIR", description = "The run's folder.")
  private Path dir = Path.of("");

  @Override
  public void run() {
    try {
      Summary.status(Report.read(dir), dir, Instant.now())
          .forEach(line -> System.out.println(Words.printable(line)));
    } catch (IOException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }
}
