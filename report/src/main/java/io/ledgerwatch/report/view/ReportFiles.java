package io.ledgerwatch.report.view;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.View;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the report's files in a run's folder. A reader never sees one half written. */
public final class ReportFiles implements View {
  public static final String HTML = "report.html";
  static final String JUNIT = "junit.xml";
  static final String METRICS = "metrics.prom";

  private static final Logger LOG = LoggerFactory.getLogger(ReportFiles.class);
  private static final Duration DATA_EVERY = Duration.ofSeconds(1);
  private static final Duration PAGE_EVERY = Duration.ofSeconds(5);

  private final Path dir;
  private final Path way;
  private final Every data = new Every();
  private final Every page = new Every();
  private boolean written = true;
  private List<Object> milestone = List.of();

  public ReportFiles(Path dir) {
    this(dir, dir);
  }

  /** The files speak of {@code dir}, and are written by another path that leads to it. */
  public ReportFiles(Path dir, Path way) {
    this.dir = dir;
    this.way = way;
  }

  /**
   * Writes at once when the phase or a violation changes, and otherwise at a pace. A failed write,
   * as on a full disk, leaves the older file and does not stop the run.
   */
  @Override
  public void show(Report report) {
    List<Object> reached = List.of(report.ended(), report.progress().phase(), report.violations());
    boolean news = !reached.equals(milestone);
    try {
      if (data.due(report, DATA_EVERY, news)) {
        String json = ReportJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report);
        replace(Report.FILE, json + "\n", report.ended());
        replace(METRICS, Metrics.text(report), report.ended());
      }
      if (page.due(report, PAGE_EVERY, news)) {
        replace(JUNIT, Junit.of(report, dir), report.ended());
        replace(HTML, new Page(report).html(), report.ended());
      }
      written |= report.ended();
    } catch (IOException e) {
      if (written || report.ended()) {
        LOG.warn("cannot write the report in {}: {}", dir, e.toString());
      }
      written = false;
    }
    milestone = reached;
  }

  /** After the final report: whether the files hold it. */
  public boolean written() {
    return written;
  }

  private void replace(String name, String text, boolean durably) throws IOException {
    AtomicFile.replace(way.resolve(name), text.getBytes(StandardCharsets.UTF_8), durably);
  }
}
