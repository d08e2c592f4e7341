package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.report.view.CampaignPage;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** The files that speak of a whole campaign. */
public record CampaignFolder(Path dir) {
  static final String RESULTS = "results.jsonl";

  /** Adds a run's line, and gives it. */
  public String add(Object result) throws IOException {
    ObjectNode fields = ReportJson.MAPPER.valueToTree(result);
    String line = fields.put(Results.CAMPAIGN, Results.UNFINISHED) + "\n";
    append(line);
    return line;
  }

  /** Writes all the others, from the {@link #page}. */
  public CampaignPage show(
      Charter charter, List<RunResult> results, List<RunResult> earlier, List<String> lacks)
      throws IOException {
    CampaignPage page = page(charter, results, earlier, lacks);
    RunFolder.replaceDurably(dir.resolve("index.html"), page.html());
    RunFolder.replaceDurably(dir.resolve("junit.xml"), page.junit(Instant.now()));
    if (charter.stage() != Charter.Stage.UNFINISHED) {
      close(page.verdict());
    }
    RunFolder.replaceDurably(
        dir.resolve(Charter.FILE), ReportJson.MAPPER.writeValueAsString(charter));
    return page;
  }

  /**
   * The one place that judges a campaign, for every command.
   *
   * @param lacks why it is inconclusive, beyond what its charter and results show
   */
  CampaignPage page(
      Charter charter, List<RunResult> results, List<RunResult> earlier, List<String> lacks) {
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
            .filter(name -> Files.exists(dir.resolve(name)))
            .collect(Collectors.toSet());
    return new CampaignPage(
        charter.store(),
        List.copyOf(results),
        earlier,
        charter.leftOut(),
        charter.ingredients(),
        all,
        kept,
        charter.plan());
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
        page.verdict().name() + ": " + page.headline() + ". See " + dir.resolve("index.html"));
  }

  private void append(String text) throws IOException {
    Files.writeString(
        dir.resolve(RESULTS),
        text,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND,
        StandardOpenOption.SYNC);
  }

  /** Puts the verdict in the last line, as the results are often all that is kept of a night. */
  private void close(Verdict verdict) throws IOException {
    List<ObjectNode> lines = Results.soFar(dir.resolve(RESULTS), ObjectNode.class);
    if (!lines.isEmpty()) {
      lines.get(lines.size() - 1).put(Results.CAMPAIGN, Words.name(verdict));
      RunFolder.replaceDurably(
          dir.resolve(RESULTS),
          lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
    }
  }
}
