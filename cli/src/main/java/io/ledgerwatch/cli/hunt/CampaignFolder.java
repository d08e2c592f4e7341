package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.report.view.CampaignChanges;
import io.ledgerwatch.report.view.CampaignPage;
import io.ledgerwatch.report.view.CampaignProgress;
import io.ledgerwatch.report.view.ReportFiles;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The files that speak of a whole campaign. */
public record CampaignFolder(HeldFolder held) {
  static final String RESULTS = "results.jsonl";
  private static final String PROGRESS = "progress.json";
  private static final String PAGE = "index.html";

  /** For a command that ends soon. */
  public CampaignFolder(Path dir) {
    this(new HeldFolder(dir, dir));
  }

  /** By which this process reads and writes it. */
  public Path dir() {
    return held.way();
  }

  /** Adds a run's line, and gives it. */
  public String add(Object result) throws IOException {
    ObjectNode fields = ReportJson.MAPPER.valueToTree(result);
    String line = fields.put(Results.CAMPAIGN, Results.UNFINISHED) + "\n";
    append(line);
    return line;
  }

  /** Writes all the others, from the {@link #page}. */
  public CampaignPage show(Charter charter, List<RunResult> results, List<String> lacks)
      throws IOException {
    return show(charter, page(charter, results, CampaignChanges.NONE, lacks, null));
  }

  CampaignPage show(Charter charter, CampaignPage page) throws IOException {
    showProgress(page);
    RunFolder.replaceDurably(dir().resolve("junit.xml"), page.junit(Instant.now()));
    if (charter.stage() != Charter.Stage.UNFINISHED) {
      close(Words.name(page.verdict()));
    }
    RunFolder.replaceDurably(
        dir().resolve(Charter.FILE), ReportJson.MAPPER.writeValueAsString(charter));
    return page;
  }

  /** Writes only the files that change while runs are under way. */
  void showProgress(CampaignPage page) throws IOException {
    if (page.progress() == null) {
      RunFolder.replaceDurably(dir().resolve(PAGE), page.html());
      Files.deleteIfExists(dir().resolve(PROGRESS));
    } else {
      RunFolder.replace(dir().resolve(PAGE), page.html());
      RunFolder.replace(
          dir().resolve(PROGRESS), ReportJson.MAPPER.writeValueAsString(page.progress()));
    }
  }

  /** What `status` prints of a campaign, during it or after. */
  List<String> status() throws IOException {
    Charter charter = Charter.read(dir());
    if (charter.plan().isEmpty()) {
      throw new UsageException(dir() + " holds a campaign with no plan; see its " + RESULTS);
    }
    CampaignPage page = CampaignParts.pageOf(dir(), progress());
    List<String> lines = new ArrayList<>(page.status(Instant.now()));
    lines.add("See " + dir().resolve(PAGE));
    return lines;
  }

  /** A loss of power may leave the file empty. */
  private Optional<CampaignProgress> progress() {
    return RunFolder.read(dir().resolve(PROGRESS))
        .filter(json -> json.endsWith("}"))
        .map(json -> ReportJson.MAPPER.readValue(json, CampaignProgress.class));
  }

  /** Writes the results again, without a line that was torn or the word that the campaign ended. */
  void reopen() throws IOException {
    close(Results.UNFINISHED);
  }

  /**
   * The one place that judges a campaign, for every command.
   *
   * @param lacks why it is inconclusive, beyond what its charter and results show
   */
  CampaignPage page(
      Charter charter,
      List<RunResult> results,
      CampaignChanges since,
      List<String> lacks,
      @Nullable CampaignProgress progress) {
    List<String> all = new ArrayList<>(lacks);
    if (lacks.isEmpty() && charter.stage() == Charter.Stage.UNFINISHED) {
      all.add("The campaign has not finished.");
    } else if (charter.elects()
        && !results.isEmpty()
        && results.stream()
            .allMatch(result -> result.elections() == 0 && result.verdict() != Verdict.FAIL)) {
      all.add(
          "This store elects its leader, and no run caused an election, so failover has not been tested.");
    }
    Set<String> kept =
        results.stream()
            .map(RunResult::name)
            .filter(name -> Files.exists(dir().resolve(name).resolve(ReportFiles.HTML)))
            .collect(Collectors.toSet());
    Map<String, Report> reports = new HashMap<>();
    for (List<RunResult> alike : CampaignPage.failures(results).values()) {
      String first = alike.get(0).name();
      new SavedRun(dir().resolve(first)).report().ifPresent(report -> reports.put(first, report));
    }
    return new CampaignPage(
        charter.store(),
        List.copyOf(results),
        since,
        charter.leftOut(),
        charter.ingredients(),
        Symptom.causesIn(charter),
        all,
        kept,
        reports,
        charter.plan(),
        progress);
  }

  /** Prints the last words of a campaign. */
  public void tell(CampaignPage page) throws IOException {
    if (page.results().isEmpty()) {
      append("");
    }
    if (page.results().isEmpty() && page.lacks().isEmpty()) {
      System.err.println(
          "No seed falls to this part, so it has tested nothing. `collect` gives the verdict.");
      return;
    }
    page.lacks().forEach(lack -> System.err.println(Words.printable(lack)));
    System.err.println(
        page.verdict().name() + ": " + page.headline() + ". See " + held.place().resolve(PAGE));
  }

  /** A line that a full disk has torn is taken back, or the next would make it unreadable. */
  private void append(String text) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(dir().resolve(RESULTS).toFile(), "rws")) {
      long end = file.length();
      try {
        file.seek(end);
        file.write(text.getBytes(StandardCharsets.UTF_8));
      } catch (IOException full) {
        file.setLength(end);
        throw full;
      }
    }
  }

  /** Puts the verdict in the last line, as the results are often all that is kept of a night. */
  private void close(String verdict) throws IOException {
    List<ObjectNode> lines = Results.soFar(dir().resolve(RESULTS), ObjectNode.class);
    if (!lines.isEmpty()) {
      lines.get(lines.size() - 1).put(Results.CAMPAIGN, verdict);
    }
    if (Files.exists(dir().resolve(RESULTS))) {
      RunFolder.replaceDurably(
          dir().resolve(RESULTS),
          lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
    }
  }
}
