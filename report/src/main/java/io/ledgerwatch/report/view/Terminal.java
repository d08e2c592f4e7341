package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.View;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.Words;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Shows a run as text. Faults, pauses and violations are printed as they come. Progress is a panel
 * that is redrawn beneath them on a terminal, and otherwise a line now and then.
 */
public final class Terminal implements View {
  private static final Duration FIRST_LINES_EVERY = Duration.ofSeconds(5);
  private static final Duration LATER_LINES_EVERY = Duration.ofSeconds(60);
  private static final String ESCAPE = "\033[";

  private final PrintStream out;
  private final boolean live;
  private final Path dir;
  private final Map<String, String> headlinesShown = new HashMap<>();
  private Map<Integer, AppliedFault> faultsShown = Map.of();
  private String stageShown = "";
  private final Every lines = new Every();
  private int panelLines;

  /**
   * Makes a view of the run in {@code dir}.
   *
   * @param live whether {@code out} is a terminal
   */
  public Terminal(PrintStream out, boolean live, Path dir) {
    this.out = out;
    this.live = live;
    this.dir = dir;
  }

  @Override
  public void note(String line) {
    StringBuilder text = withoutPanel();
    line(text, line);
    out.print(text);
  }

  /** Line by line: tmux takes one erasure from the top down for a new screen, and keeps the old. */
  private StringBuilder withoutPanel() {
    StringBuilder text = new StringBuilder((ESCAPE + "F" + ESCAPE + "2K").repeat(panelLines));
    panelLines = 0;
    return text;
  }

  @Override
  public void show(Report report) {
    StringBuilder text = withoutPanel();
    boolean newStage = !Summary.stage(report).equals(stageShown);
    stageShown = Summary.stage(report);
    if (newStage) {
      Summary.pausedFor(report).ifPresent(why -> line(text, "paused: " + why.text()));
    }
    faults(text, report);
    violations(text, report);
    if (report.ended()) {
      line(text, "");
      Summary.ending(report, dir).forEach(each -> line(text, each));
    } else if (live) {
      panel(text, Summary.progress(report));
    } else if (lineIsDue(report, newStage)) {
      line(text, Summary.progressLine(report));
    }
    out.print(text);
    out.flush();
  }

  private boolean lineIsDue(Report report, boolean newStage) {
    boolean early = report.progress().elapsedMillis() < LATER_LINES_EVERY.toMillis();
    return report.progress().phase() != RunState.Phase.ENDED
        && lines.due(report, early ? FIRST_LINES_EVERY : LATER_LINES_EVERY, newStage);
  }

  private void faults(StringBuilder text, Report report) {
    for (AppliedFault fault : report.faults()) {
      AppliedFault shown = faultsShown.get(fault.number());
      if (shown == null) {
        line(text, "fault at " + Words.clock(fault.atMillis()) + ": " + fault.text());
      }
      if (fault.untilMillis() != null
          && (shown == null || !fault.untilMillis().equals(shown.untilMillis()))) {
        String what = fault.action() + " " + Words.names(fault.nodes());
        String ended = fault.action().equals("failover") ? "done at " : "undone at ";
        line(text, ended + Words.clock(fault.untilMillis()) + ": " + what);
      }
    }
    faultsShown =
        report.faults().stream().collect(Collectors.toMap(AppliedFault::number, fault -> fault));
  }

  /** A violation is told again only if a later check changed its commit or its copies. */
  private void violations(StringBuilder text, Report report) {
    for (Violation violation : report.violations()) {
      if (!violation.headline().equals(headlinesShown.put(violation.id(), violation.headline()))) {
        line(text, "\n" + violation.text() + "\n");
      }
    }
  }

  /** Wrapping is off while it is drawn, or a narrow window would throw the count of lines out. */
  private void panel(StringBuilder text, List<String> rows) {
    text.append(ESCAPE).append("?7l");
    rows.forEach(each -> line(text, each.replace('\n', ' ')));
    text.append(ESCAPE).append("?7h");
    panelLines = rows.size();
  }

  private static void line(StringBuilder text, String line) {
    text.append(Words.printable(line)).append('\n');
  }
}
