package io.ledgerwatch.cli.command;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.evidence.Replay;
import io.ledgerwatch.audit.evidence.UnreadableEvidenceException;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Words;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Sees a violation again. */
@Command(
    name = "replay",
    header = "Works a violation out again from its evidence file.",
    description = "Uses only the rows and transfers in that file: no store and no cluster.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {"1:reproduced", "0:the data shows no violation", "2:unreadable or damaged"})
public final class ReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "EVIDENCE", description = "Such as DIR/evidence/violation-1.zip.")
  private Path file = Path.of("");

  @Override
  public Integer call() {
    Replay replay;
    try {
      replay = Replay.of(file);
    } catch (UnreadableEvidenceException e) {
      throw new UsageException(file + " cannot be replayed: " + e.getMessage(), e);
    }
    if (replay.findings().isEmpty()) {
      System.out.println("NOT REPRODUCED: the data shows no violation. The run had reported:");
      System.out.println(Words.printable(replay.reported().summary()));
      return 0;
    }
    System.out.println("REPRODUCED from the rows and transfers in " + file);
    for (Finding finding : replay.findings()) {
      System.out.println();
      Explanation.of(finding).forEach(line -> System.out.println(Words.printable(line)));
    }
    List<String> more = Explanation.beyond(replay.reported(), replay.findings());
    if (!more.isEmpty()) {
      System.out.println();
      System.out.println("The run had also reported:");
      more.forEach(line -> System.out.println(Words.printable(line)));
    }
    return 1;
  }
}
