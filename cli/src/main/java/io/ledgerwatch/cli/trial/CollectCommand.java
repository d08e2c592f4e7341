package io.ledgerwatch.cli.trial;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.command.RunCommand;
import io.ledgerwatch.cli.hunt.CampaignFolder;
import io.ledgerwatch.cli.hunt.CampaignParts;
import io.ledgerwatch.cli.hunt.OutFolder;
import io.ledgerwatch.cli.launch.Collector;
import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.report.view.CampaignPage;
import io.ledgerwatch.report.view.RunResult;
import io.ledgerwatch.report.view.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The verdict of a fleet, or of a campaign that machines shared, afterwards. */
@Command(
    name = "collect",
    header = "Builds a fleet's report from its hosts' folders, or a campaign's from its parts.",
    description =
        "It needs no node to be running. Any host that heard of a violation will do, and a pass needs one that saw the end. The exit status is that"
            + " of run. Of a campaign every part is needed, and the exit status is that of campaign.",
    footerHeading = "%nExample:%n",
    footer = "  ledgerwatch collect fetched/* --out runs/tonight")
public final class CollectCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description = "A host's or part's --out, or a copy.")
  private List<Path> dirs = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the report goes. Default: a new folder under runs/.")
  private Path out = RunCommand.newFolder();

  @Override
  public Integer call() throws IOException {
    CampaignParts parts = CampaignParts.anyIn(dirs) ? new CampaignParts(dirs) : null;
    try {
      return parts == null
          ? Collector.collect(dirs, out, new Terminal(System.out, false, out)).exitStatus()
          : collect(parts);
    } catch (IOException e) {
      boolean violated =
          parts == null
              ? dirs.stream().anyMatch(dir -> new SavedRun(dir).hasAFinding())
              : parts.haveAViolation();
      if (!violated) {
        throw e;
      }
      System.err.println(
          "FAIL: a run found a violation. Not all could be written to " + out + ": " + e);
      return 1;
    }
  }

  private int collect(CampaignParts parts) throws IOException {
    CampaignFolder folder = new CampaignFolder(OutFolder.create(out));
    if (parts.havePlan()) {
      CampaignParts.Whole<RunResult> whole = parts.merge(folder, RunResult.class, run -> run);
      return show(parts, folder, whole, whole.lines());
    }
    CampaignParts.Whole<Score> whole =
        parts.merge(folder, Score.class, score -> score.result(Verdict.INCONCLUSIVE));
    CampaignSummary summary = new CampaignSummary(whole.lines());
    summary.lines().forEach(System.out::println);
    int status = show(parts, folder, whole, summary.results());
    return summary.holds() || !whole.lacks().isEmpty() ? status : 1;
  }

  private static int show(
      CampaignParts parts,
      CampaignFolder folder,
      CampaignParts.Whole<?> whole,
      List<RunResult> results)
      throws IOException {
    // The verdict is written first, as the copies may fail, and again with links to those.
    folder.show(whole.charter(), results, whole.lacks());
    parts.copyRuns(folder);
    CampaignPage page = folder.show(whole.charter(), results, whole.lacks());
    folder.tell(page);
    return page.exitStatus();
  }
}
