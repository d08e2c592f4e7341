package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.evidence.EvidenceFile;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.store.Lookups;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.Page;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportFiles;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.Reporter;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one evidence file for each violation, numbered as the report orders them. */
final class EvidenceWriter {
  private static final Logger LOG = LoggerFactory.getLogger(EvidenceWriter.class);
  private static final int LOG_LINES = 2000;

  private final RunFolder folder;
  private final Plan plan;
  private final Secrets secrets;
  private final Reporter reporter;
  private final Optional<Lookups> lookups;
  private final Map<String, Fetch> fetches = new HashMap<>();
  private final Map<String, String> texts = new HashMap<>();
  private List<Object> written = List.of();
  private int files;
  private boolean warned;

  private record Fetch(Finding finding, CompletableFuture<Optional<String>> text) {}

  /** There are lookups only where the store outlives the run. */
  EvidenceWriter(RunFolder folder, Plan plan, Reporter reporter, Optional<Lookups> lookups) {
    this.lookups = lookups;
    this.folder = folder;
    this.plan = plan;
    secrets = new Secrets(plan, folder, System.getenv());
    this.reporter = reporter;
  }

  /** Asks for the evidence of each finding that is new or has changed. It does not wait. */
  void fetch(List<Finding> findings, Function<String, CompletableFuture<Optional<String>>> source) {
    for (Finding finding : findings) {
      Fetch last = fetches.get(finding.id());
      if (last == null || (last.text.isDone() && !(last.finding.equals(finding) && take(last)))) {
        fetches.put(finding.id(), new Fetch(finding, source.apply(finding.id())));
      }
    }
    List<String> ids = findings.stream().map(Finding::id).toList();
    fetches.keySet().retainAll(ids);
    texts.keySet().retainAll(ids);
  }

  boolean fetching() {
    return fetches.values().stream().anyMatch(fetch -> !fetch.text.isDone());
  }

  /** Takes what no node has handed over from the disks of the nodes. */
  void recover(List<Finding> findings, Survivors survivors) {
    fetches.values().forEach(this::take);
    for (Finding finding : findings) {
      if (!texts.containsKey(finding.id())) {
        survivors.evidence(finding.id()).ifPresent(text -> texts.put(finding.id(), text));
      }
    }
  }

  /** Writes what has arrived. On a full disk it tries again at the next call. */
  void write(List<Finding> findings) {
    fetches.values().forEach(this::take);
    List<Finding> ordered = findings.stream().sorted(Finding.ORDER).toList();
    if (texts.isEmpty()) {
      return;
    }
    Report report = reporter.current();
    List<Object> wanted =
        List.of(
            ordered.stream().map(Finding::id).toList(),
            Map.copyOf(texts),
            report.faults(),
            report.ended());
    if (wanted.equals(written)) {
      return;
    }
    Map<String, String> context = context(report);
    try {
      for (int i = 0; i < Math.max(files, ordered.size()); i++) {
        String path = "evidence/violation-" + (i + 1) + ".zip";
        String text = i < ordered.size() ? texts.get(ordered.get(i).id()) : null;
        if (text == null) {
          Files.deleteIfExists(folder.root().resolve(path));
        } else {
          EvidenceFile.write(folder.root().resolve(path), text, context);
          Survivors.keepEvidence(folder, ordered.get(i).id(), text);
          Finding finding = ordered.get(i);
          reporter.evidence(
              finding.id(), path, lookups.map(each -> each.of(finding)).orElse(List.of()));
        }
      }
      files = ordered.size();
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
    context.put("plan.toml", plan.toToml());
    context.put("faults.json", ReportJson.MAPPER.writeValueAsString(report.faults()));
    context.put(
        Report.FILE, ReportJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report));
    context.put(ReportFiles.HTML, new Page(report).html());
    for (Coverage.Member member : report.coverage().members()) {
      List<String> lines = Shell.lastLines(folder.log(member.node()), LOG_LINES);
      if (!lines.isEmpty()) {
        context.put("logs/" + member.node() + ".log", String.join("\n", lines) + "\n");
      }
    }
    context.replaceAll((name, text) -> secrets.hide(text));
    return context;
  }

  private boolean take(Fetch fetch) {
    Optional<String> text = fetch.text.getNow(Optional.empty());
    text.ifPresent(json -> texts.put(fetch.finding.id(), json));
    return text.isPresent();
  }
}
