package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.evidence.EvidenceFile;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.process.Secrets;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.store.Lookups;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.Story;
import io.ledgerwatch.report.view.Page;
import io.ledgerwatch.report.view.ReportFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Keeps one evidence file for each violation, numbered as the report orders them. */
final class EvidenceWriter {
  private static final Logger LOG = LoggerFactory.getLogger(EvidenceWriter.class);

  /** Of all members together. At most half of what `replay` is willing to unpack. */
  private static final int LOG_LINES = 16_000;

  private final RunFolder folder;
  private final List<RunFolder> hosts;
  private final Plan plan;
  private final Secrets secrets;
  private final Reporter reporter;
  private final Optional<Lookups> lookups;
  private List<Object> written = List.of();
  private int files;
  private boolean warned;

  /** There are lookups only where the store outlives the run. */
  EvidenceWriter(RunFolder folder, Plan plan, Reporter reporter, Optional<Lookups> lookups) {
    this(folder, List.of(folder), plan, reporter, lookups);
  }

  /** Takes each member's log from the host that has the most of it. */
  EvidenceWriter(
      RunFolder folder,
      List<RunFolder> hosts,
      Plan plan,
      Reporter reporter,
      Optional<Lookups> lookups) {
    this.hosts = hosts;
    this.lookups = lookups;
    this.folder = folder;
    this.plan = plan;
    secrets = new Secrets(plan, folder, System.getenv());
    this.reporter = reporter;
  }

  /**
   * Writes the files if anything has changed. On a full disk it tries again at the next call.
   *
   * @param evidence gives the text of each finding, in the same order
   */
  void write(List<Finding> findings, Supplier<List<String>> evidence) {
    if (findings.isEmpty()) {
      return;
    }
    Report report = reporter.current();
    List<Object> wanted = List.of(findings, report.faults(), report.ended());
    if (wanted.equals(written)) {
      return;
    }
    List<String> texts = evidence.get();
    Map<String, String> context = context(report);
    try {
      for (int i = 0; i < Math.max(files, findings.size()); i++) {
        String path = "evidence/violation-" + (i + 1) + ".zip";
        if (i >= findings.size()) {
          Files.deleteIfExists(folder.way().resolve(path));
        } else {
          EvidenceFile.write(folder.way().resolve(path), texts.get(i), context);
          Finding finding = findings.get(i);
          reporter.evidence(
              finding.id(), path, lookups.map(each -> each.of(finding)).orElse(List.of()));
        }
      }
      files = findings.size();
      written = wanted;
    } catch (IOException e) {
      if (!warned) {
        LOG.warn("Cannot write the evidence in {} yet: {}", folder.root(), e.toString());
      }
      warned = true;
    }
  }

  /** All else that a bug report needs. */
  private Map<String, String> context(Report report) {
    Map<String, String> context = new HashMap<>();
    context.put(ReportFiles.HTML, new Page(report).html());
    List<String> nodes =
        Stream.concat(
                report.coverage().members().stream().map(Coverage.Member::node),
                report.story().logLines().stream().map(Story.LogLine::node))
            .distinct()
            .toList();
    for (String node : nodes) {
      List<String> lines = Shell.lastLines(logOf(node), LOG_LINES / nodes.size());
      if (!lines.isEmpty()) {
        context.put("logs/" + node + ".log", String.join("\n", lines) + "\n");
      }
    }
    context.replaceAll((name, text) -> secrets.hide(text));
    context.put("plan.toml", Plan.toToml(secrets.hide(plan.toTree())));
    context.put("faults.json", ReportJson.MAPPER.writeValueAsString(hidden(report.faults())));
    context.put(
        Report.FILE,
        ReportJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(hidden(report)));
    return context;
  }

  private Path logOf(String node) {
    return hosts.stream()
        .map(host -> FetchedLog.toQuote(plan, host, node))
        .max(Comparator.comparingLong(log -> log.toFile().length()))
        .orElseThrow();
  }

  private JsonNode hidden(Object value) {
    return secrets.hide(ReportJson.MAPPER.<JsonNode>valueToTree(value));
  }
}
