package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.hunt.OutFolder;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.report.Words;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A clean run, and then one with a planted bug. */
@Command(
    name = "demo",
    header = "Shows a clean run, and then one with a planted bug.",
    description = {
      "Runs the reference store twice: as it should be, and then with a planted bug. It takes"
          + " about a minute on 2 cores.",
      "Exits 0 if the first passes and the bug's commit is named exactly."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final String BUG = "torn-replication";

  @Mixin private OutFolder out = new OutFolder();

  @Override
  public Integer call() throws Exception {
    Path parent = out.create();
    Selftest runs = new Selftest(PlanFile.quick(), null, 1);
    System.out.println(
        "== 1 of 2: a healthy store. Workers move money; auditors check every commit on four copies.");
    Score clean = runs.trial(Selftest.CLEAN).show(parent);
    if (!Selftest.holds(clean)) {
      return failed(clean);
    }
    System.out.printf(
        "%n== 2 of 2: the same store, but once, %s. The auditors are not told.%n",
        Subject.named(BUG).description());
    Score planted = runs.trial(BUG).show(parent);
    Score.Catch caught = planted.caught();
    if (caught == null || !Selftest.holds(planted)) {
      return failed(planted);
    }
    System.out.printf(
        "%n== The store's own record says that the bug struck commit %s. Ledgerwatch named commit %s, %s s later.%n",
        caught.planted(), caught.named(), SelftestTable.seconds(caught.nameMillis()));
    return 0;
  }

  private static int failed(Score score) {
    System.out.println(
        Words.printable("\n== The demo went wrong: " + String.join("; ", score.notes())));
    return 1;
  }
}
