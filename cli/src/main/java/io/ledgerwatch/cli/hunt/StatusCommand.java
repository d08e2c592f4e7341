package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.report.view.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Shows a run or a campaign from its files, so it works while that goes on, and afterwards. */
@Command(
    name = "status",
    description =
        "Shows how far a run or a campaign has got, or how it ended. Exits 0 whatever the verdict.")
public final class StatusCommand implements Runnable {
  @Parameters(paramLabel = "DIR", description = "The folder of the run or campaign.")
  private Path dir = Path.of("");

  @Override
  public void run() {
    try {
      List<String> lines =
          CampaignParts.anyIn(List.of(dir))
              ? new CampaignFolder(dir).status()
              : Summary.status(SavedRun.reportOf(dir), dir, Instant.now());
      lines.forEach(line -> System.out.println(Words.printable(line)));
    } catch (IOException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }
}
