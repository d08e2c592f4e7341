package io.ledgerwatch.cli.command;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Leg;
import io.ledgerwatch.cli.fleet.OneRun;
import io.ledgerwatch.cli.launch.Collector;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.disk.LogHistory;
import io.ledgerwatch.report.LostPayments;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The intent log, from the disks of its nodes. */
@Command(
    name = "history",
    header = "Prints a run's retained transfers as JSON Lines.",
    description =
        "Each has id, from, to, amount, outcome and version, and \"lost\":true if lost.csv lists it. A log node keeps its newest 3 GiB unless"
            + " the plan sets harness.keep_log; standard error says if any are missing.")
public final class HistoryCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description = "The run's folder; for a fleet, those of the hosts with log nodes.")
  private List<Path> dirs = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    OneRun.require(dirs.stream().map(RunFolder::new).toList(), Collector::readReport);
    List<Path> disks = new ArrayList<>();
    boolean missing = false;
    RunSpec spec = Wiring.read(new RunFolder(dirs.get(0))).spec();
    // It is read first, so that in a run that goes on it counts no more than the log has.
    Optional<Report> report =
        dirs.stream()
            .flatMap(dir -> Collector.readReport(new RunFolder(dir)).stream())
            .max(
                Comparator.comparing(Report::ended)
                    .thenComparingLong(one -> one.transfers().recorded()));
    for (List<String> group : spec.logGroups()) {
      List<Path> found =
          group.stream()
              .flatMap(node -> dirs.stream().map(dir -> new RunFolder(dir).data(node)))
              .filter(Files::isDirectory)
              .toList();
      disks.addAll(found);
      missing |= found.size() < 2;
    }
    if (disks.isEmpty()) {
      throw new UsageException("no log node kept its data in " + dirs);
    }
    Set<String> lost = new HashSet<>();
    dirs.forEach(dir -> lost.addAll(LostPayments.ids(dir)));
    BulkOutput out = new BulkOutput(BulkOutput.standardOutput());
    try {
      LogHistory.Summary summary =
          LogHistory.read(disks, transfer -> append(out.line(), transfer, lost));
      out.flush();
      HistoryGaps.of(
              summary,
              spec.keepLog(),
              report.map(Report::transfers),
              report.filter(Report::ended).map(Report::verdict))
          .forEach(System.err::println);
    } catch (BulkOutput.Closed e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
    if (missing) {
      System.err.println("Transfers may be missing: give two log nodes' folders of each group.");
    }
    return 0;
  }

  /** No field needs escaping, and a JSON library would take most of the command's time. */
  private static void append(StringBuilder line, Transfer transfer, Set<String> lost) {
    line.append("{\"id\":\"").append(transfer.id());
    line.append("\",\"from\":").append(transfer.from());
    line.append(",\"to\":").append(transfer.to());
    line.append(",\"amount\":").append(transfer.amount());
    if (transfer.fee() > 0) {
      line.append(",\"fee_account\":").append(transfer.feeAccount());
      line.append(",\"fee\":").append(transfer.fee());
    } else if (transfer.repeats()) {
      line.append(",\"repeats\":\"").append(transfer.originalId()).append('"');
    }
    for (int i = 0; i < transfer.further().size(); i++) {
      Leg leg = transfer.further().get(i);
      line.append(i == 0 ? ",\"further_legs\":[" : ",");
      line.append("{\"account\":").append(leg.account()).append(",\"by\":").append(leg.by());
      line.append(i + 1 < transfer.further().size() ? "}" : "}]");
    }
    if (!lost.isEmpty() && lost.contains(transfer.id())) {
      line.append(",\"lost\":true");
    }
    line.append(",\"outcome\":\"").append(Words.name(transfer.outcome()));
    if (transfer.outcome() == Outcome.COMMITTED && transfer.version() > 0) {
      line.append("\",\"version\":\"").append(transfer.version()).append("\"}\n");
    } else {
      line.append("\",\"version\":null}\n");
    }
  }
}
