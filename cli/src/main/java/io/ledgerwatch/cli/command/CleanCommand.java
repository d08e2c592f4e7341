package io.ledgerwatch.cli.command;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.cli.doctor.Signal;
import io.ledgerwatch.cli.fault.Hosts;
import io.ledgerwatch.cli.fault.Leftovers;
import io.ledgerwatch.cli.fault.NotedFaults;
import io.ledgerwatch.cli.node.Holder;
import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.OwingRuns;
import io.ledgerwatch.cli.process.OwingRuns.Note;
import io.ledgerwatch.cli.process.Reaper;
import io.ledgerwatch.cli.process.Secrets;
import io.ledgerwatch.cli.store.ExternalStore;
import io.ledgerwatch.cli.store.Followers;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
            + " Refuses while a run may be using the prefix.")
public final class CleanCommand implements Callable<Integer> {
  @Mixin private PlanArguments arguments = new PlanArguments();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "The folder of a run that may have left a fault in force. Default: those of this user's"
              + " runs on this machine.")
  private @Nullable Path out;

  @Option(
      names = "--force",
      description =
          "Frees the prefix though it cannot be seen from here that its run is dead, as after a run"
              + " on another machine. If that run wakes, it spoils the next one.")
  private boolean force;

  private Consumer<String> lines = System.out::println;

  /** Does what the command does with {@code --out run}, and gives its exit status. */
  public static int after(Plan plan, Path run, Consumer<String> lines) throws IOException {
    CleanCommand command = new CleanCommand();
    command.out = run;
    command.lines = lines;
    return command.clean(plan);
  }

  @Override
  public Integer call() throws IOException {
    return clean(arguments.file().plan());
  }

  private int clean(Plan plan) throws IOException {
    Plan.Store store = plan.store();
    Secrets.learn(plan);
    List<Note> notes =
        OwingRuns.all().stream().filter(note -> note.isOn(store) || isNamed(note)).toList();
    List<Note> lost = notes.stream().filter(note -> !note.hasFolder()).toList();
    List<RunFolder> runs = folders(notes);
    boolean hasRows = !store.endpoints().isEmpty() || !plan.followers().isEmpty();
    List<String> doubts = doubts(store);
    if (!hasRows && runs.isEmpty() && lost.isEmpty() && doubts.isEmpty()) {
      throw new UsageException(
          "the plan has no store.endpoints, so all of a run's data is in the run's own folder");
    }
    for (Note note : notes) {
      if (note.launcherLives() && !store.endpoints().isEmpty()) {
        throw underWay(note.pid());
      }
    }
    String id = out == null ? "" : new RunFolder(out).id();
    for (Note note : OwingRuns.all()) {
      // A copy of a live run's folder has its record of faults, and none of its locks.
      if (!id.isEmpty() && note.id().equals(id) && note.launcherLives()) {
        throw underWay(note.pid());
      }
    }
    // A removal that is cut short may leave the prefix held, so a signal waits for it.
    try (Signal signal = new Signal()) {
      // The faults come first, as the store may answer nothing while they last.
      boolean whole = true;
      for (Note note : lost) {
        whole &= note.launcherLives() || NotedFaults.end(note, store.commands(), this::say);
      }
      for (RunFolder run : runs) {
        whole &= endFaults(run, store);
      }
      whole &= Hosts.sweep(store, this::say);
      if (!store.endpoints().isEmpty()) {
        standingMark(store).ifPresent(mark -> requireDead(mark, runs));
      }
      if (hasRows) {
        removeRows(plan, signal);
        // An earlier release's note lists no undos, and must stay while its folder has some.
        boolean ended = whole;
        notes.stream()
            .filter(note -> note.isOn(store) && (ended || note.plan() != null))
            .forEach(Note::released);
      }
      doubts.forEach(this::say);
      return whole && doubts.isEmpty() ? 0 : ExitStatus.INCONCLUSIVE;
    }
  }

  /** Why there may be a run, with a fault in force, that the notes do not show. */
  private List<String> doubts(Plan.Store store) {
    if (out != null || store.commands().isEmpty()) {
      return List.of();
    }
    return OwingRuns.unreadable().stream()
        .map(
            file ->
                "A fault may still be in force, as the note %s is damaged. Name its run's folder with --out, and then delete the note."
                    .formatted(file))
        .toList();
  }

  private boolean isNamed(Note note) {
    return out != null && note.folder().equals(new RunFolder(out));
  }

  private List<RunFolder> folders(List<Note> notes) {
    if (out == null) {
      return notes.stream().filter(Note::hasFolder).map(Note::folder).toList();
    }
    RunFolder named = new RunFolder(out);
    boolean deleted = Files.notExists(named.plan()) && notes.stream().anyMatch(this::isNamed);
    return deleted ? List.of() : List.of(named);
  }

  private Optional<String> standingMark(Plan.Store store) {
    try {
      return ExternalStore.standingMark(store);
    } catch (StoreException silent) {
      if (force) {
        return Optional.empty();
      }
      throw new UsageException(
          "store: it does not say whether a run holds the prefix, so try again or add --force: %s"
              .formatted(silent.getMessage()),
          silent);
    }
  }

  /**
   * A run that is suspended looks dead in the store, and its queued requests go out when it wakes.
   *
   * @param free folders whose locks no launcher holds
   */
  private void requireDead(String mark, List<RunFolder> free) {
    Optional<Holder> holder = Holder.parse(mark);
    Optional<Life> seen = holder.filter(Holder::isInSight).map(Holder::launcher);
    if (seen.filter(Life::goesOn).isPresent()) {
      throw underWay(seen.get().pid());
    }
    boolean leftItsFolder =
        holder.isPresent()
            && free.stream().map(RunFolder::id).anyMatch(holder.get().folder()::equals);
    if (seen.isEmpty() && !leftItsFolder && !force) {
      throw new UsageException(
          "the prefix is held by %s, which may only be suspended; if it is over, add --force"
              .formatted(
                  holder.isPresent()
                      ? "a run on another machine or container, or from before a reboot"
                      : "a fleet's run"));
    }
  }

  private static UsageException underWay(long pid) {
    return new UsageException("a run is under way, as process " + pid);
  }

  private void say(String line) {
    lines.accept(Words.printable(line));
  }

  private boolean endFaults(RunFolder run, Plan.Store store) throws IOException {
    if (!Files.exists(run.plan())) {
      throw new UsageException(run.root() + " is not the folder of a run");
    }
    if (!Reaper.reapUnlessInUse(run)) {
      throw new UsageException("a run is under way in " + run.root());
    }
    List<Reason> left = new ArrayList<>(Leftovers.end(run, store.commands(), this::say));
    if (out != null) {
      left.addAll(Leftovers.ofFirstHost(run));
    }
    left.forEach(reason -> say(reason.text()));
    return left.isEmpty();
  }

  private void removeRows(Plan plan, Signal signal) {
    Plan.Store store = plan.store();
    if (!store.endpoints().isEmpty()) {
      ExternalStore.remove(store);
    }
    plan.followers().forEach(follower -> Followers.release(store, follower));
    lines.accept("Nothing of Ledgerwatch's is left under \"" + store.prefix() + "\".");
    if (!store.endpoints().isEmpty() && !signal.came()) {
      ExternalStore.remains(store).forEach(lines);
    }
  }
}
