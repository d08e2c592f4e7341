package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.command.RunCommand;
import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.RunFigures;
import io.ledgerwatch.report.Trend;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.report.view.CampaignPage;
import io.ledgerwatch.report.view.RunResult;
import io.ledgerwatch.report.view.TrendPage;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares nights. */
@Command(
    name = "trend",
    header = "Charts runs or campaigns, and compares the last with the others.",
    description =
        "It writes index.html and trend.json. It exits 4 if the last one's rate, latency or outage for a kind of fault is worse than the median of the others, and else 0, whatever their verdicts.",
    footerHeading = "%nExample:%n",
    footer = "  ledgerwatch trend nights/* --out trend")
public final class TrendCommand implements Callable<Integer> {
  private static final Pattern PERCENT = Pattern.compile("\\s*(\\d{1,6}(?:\\.\\d+)?)\\s*%\\s*");

  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description =
          "The folders of runs or campaigns, oldest first. A report.json or results.jsonl is enough.")
  private List<Path> dirs = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "Where the two files go, over those of an earlier trend. Default: a new folder under runs/.")
  private Path out = RunCommand.newFolder();

  @Option(
      names = "--max-regression",
      paramLabel = "PERCENT",
      description = "By how much a figure may be worse. Default: 20%%.")
  private String maxRegression = "20%";

  private final Set<Set<Long>> seedSets = new HashSet<>();
  private final Set<String> plans = new HashSet<>();

  @Override
  public Integer call() {
    Matcher percent = PERCENT.matcher(maxRegression);
    if (!percent.matches()) {
      throw new UsageException(
          "--max-regression " + maxRegression + ": expected a percentage such as 20%");
    }
    if (isCampaign(out)) {
      throw new UsageException(
          out + " holds a campaign and its page; name another folder with --out");
    }
    List<Trend.Folder> folders = dirs.stream().map(this::read).toList();
    boolean sameFaults =
        seedSets.size() == 1 && plans.size() <= 1 && folders.stream().allMatch(Trend.Folder::drawn);
    Trend trend =
        Trend.of(
            folders, new BigDecimal(percent.group(1)).movePointLeft(2).doubleValue(), sameFaults);
    TrendPage page = new TrendPage(trend);
    Path html = out.resolve("index.html");
    try {
      Files.createDirectories(out);
      RunFolder.replace(
          out.resolve("trend.json"),
          ReportJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(trend) + "\n");
      RunFolder.replace(html, page.html());
    } catch (IOException e) {
      throw new UsageException("cannot write the trend in " + out + ": " + e, e);
    }
    page.lines().forEach(System.out::println);
    System.out.println("See " + html);
    return trend.regressed() ? Report.OBJECTIVE_MISSED : 0;
  }

  private Trend.Folder campaign(Path dir) throws IOException {
    Path file = dir.resolve(CampaignFolder.RESULTS);
    CampaignPage page;
    if (CampaignParts.anyIn(List.of(dir))) {
      page = CampaignParts.pageOf(dir, Optional.empty());
      plans.add(Charter.read(dir).identity());
    } else {
      List<String> lacks =
          Results.lastWord(file).filter(word -> !word.equals(Words.name(Verdict.PASS))).stream()
              .toList();
      page = CampaignPage.of(Results.ofCampaign(file), List.of(), lacks);
    }
    seedSets.add(page.results().stream().map(RunResult::seed).collect(Collectors.toSet()));
    return new Trend.Folder(
        dir.toString(),
        page.verdict(),
        true,
        page.results().stream().map(RunResult::figures).toList());
  }

  private static boolean isCampaign(Path dir) {
    return Files.exists(dir.resolve(CampaignFolder.RESULTS)) || CampaignParts.anyIn(List.of(dir));
  }

  private Trend.Folder read(Path dir) {
    if (!isCampaign(dir) && !Files.exists(dir.resolve(Report.FILE))) {
      throw new UsageException(
          dir
              + " is the folder of no run or campaign: it has neither report.json nor results.jsonl");
    }
    try {
      if (isCampaign(dir)) {
        return campaign(dir);
      }
      Report report = SavedRun.reportOf(dir);
      return new Trend.Folder(
          dir.toString(), report.verdict(), false, List.of(RunFigures.of(report)));
    } catch (IOException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }
}
