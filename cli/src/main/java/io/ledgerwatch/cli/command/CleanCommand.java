package io.ledgerwatch.cli.command;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.cli.doctor.Signal;
import io.ledgerwatch.cli.fault.Leftovers;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Reaper;
import io.ledgerwatch.cli.store.ExternalStore;
import io.ledgerwatch.cli.store.Followers;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tidies a store that the user runs. */
@Command(
    name = "clean",
    header = "Removes a run's data from a store that you run.",
    description =
        "Ends the faults that a run left in force, and deletes the rows that Ledgerwatch wrote under the plan's store.prefix, and no others."
            + " Refuses while a run is using the prefix.")
public final class CleanCommand implements Callable<Integer> {
  @Mixin private PlanArguments arguments = new PlanArguments();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "The folder of a run that may have left a fault in force. Default: those of this user's"
              + " runs on this machine.")
  private @Nullable Path out;

  @Override
  public Integer call() throws IOException {
    Plan plan = arguments.file().plan();
    Plan.Store store = plan.store();
    List<RunFolder> runs = out == null ? Leftovers.on(store) : List.of(new RunFolder(out));
    boolean hasRows = !store.endpoints().isEmpty() || !plan.followers().isEmpty();
    if (!hasRows && runs.isEmpty()) {
      throw new UsageException(
          "the plan has no store.endpoints, so all of a run's data is in the run's own folder");
    }
    // A removal that is cut short may leave the prefix held, so a signal waits for it.
    try (Signal signal = new Signal()) {
      // The faults come first, as the store may answer nothing while they last.
      List<RunFolder> deleted = Leftovers.takeDeleted(store);
      deleted.forEach(CleanCommand::warnOf);
      boolean whole = deleted.isEmpty();
      for (RunFolder run : runs) {
        whole &= endFaults(run, store);
      }
      if (hasRows) {
        removeRows(plan, signal);
      }
      return whole ? 0 : ExitStatus.INCONCLUSIVE;
    }
  }

  private static void warnOf(RunFolder deleted) {
    System.out.println(
        Words.printable(
            "The run in %s may have left a fault in force, and its record is gone."
                    .formatted(deleted.root())
                + " Check each member, and run that plan's undo commands yourself."));
  }

  private static boolean endFaults(RunFolder run, Plan.Store store) throws IOException {
    if (!Files.exists(run.plan())) {
      throw new UsageException(run.root() + " is not the folder of a run");
    }
    if (!Reaper.reapUnlessInUse(run)) {
      throw new UsageException("a run is under way in " + run.root());
    }
    Consumer<String> say = line -> System.out.println(Words.printable(line));
    List<Reason> left = Leftovers.end(run, store.commands(), say);
    left.forEach(reason -> say.accept(reason.text()));
    return left.isEmpty();
  }

  private static void removeRows(Plan plan, Signal signal) {
    Plan.Store store = plan.store();
    if (!store.endpoints().isEmpty()) {
      ExternalStore.remove(store);
    }
    plan.followers().forEach(follower -> Followers.release(store, follower));
    System.out.println("Nothing of Ledgerwatch's is left under \"" + store.prefix() + "\".");
    if (!store.endpoints().isEmpty() && !signal.came()) {
      ExternalStore.remains(store).forEach(System.out::println);
    }
  }
}
