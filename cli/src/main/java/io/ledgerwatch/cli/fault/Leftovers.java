package io.ledgerwatch.cli.fault;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Reaper;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.cli.process.Underway;
import io.ledgerwatch.harness.facts.Deed;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.view.ReportFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Ends the faults that a launcher left in force: for its reaper, its restart, and `clean`. */
public final class Leftovers {
  private Leftovers() {}

  /** The reaper runs this for a launcher that was killed. */
  public static void main(String[] args) throws IOException {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    Consumer<String> terminal = line -> System.err.println("ledgerwatch: " + line);
    if (Reaper.reapUnlessInUse(folder)) {
      List<Reason> left = end(folder, Map.of(), terminal);
      try {
        addToReport(folder, left);
      } finally {
        left.forEach(reason -> terminal.accept(reason.text()));
      }
    }
    Underway.hook(folder).awaitEnd();
  }

  /** The folders of this user's runs that may have left a fault in force on the same store. */
  public static List<RunFolder> on(Plan.Store store) {
    return OwingRuns.all().stream()
        .filter(note -> Files.isReadable(note.folder().plan()))
        .filter(
            note ->
                store.endpoints().isEmpty()
                    ? store.equals(PlanFile.read(note.folder().plan()).pastPlan().store())
                    : note.isOn(store))
        .map(OwingRuns.Note::folder)
        .toList();
  }

  /** The same, of those whose folders have been deleted. Each is given only once. */
  public static List<RunFolder> takeDeleted(Plan.Store store) {
    List<OwingRuns.Note> gone =
        OwingRuns.all().stream()
            .filter(note -> note.isOn(store) || note.endpoints().isEmpty())
            .filter(note -> Files.notExists(note.folder().plan()))
            .toList();
    for (OwingRuns.Note note : gone) {
      if (note.isOn(store) && note.launcherLives()) {
        throw new UsageException("a run is under way, as process " + note.pid());
      }
    }
    gone.forEach(note -> OwingRuns.remove(note.folder()));
    return gone.stream()
        .filter(note -> note.isOn(store) && note.faults())
        .map(OwingRuns.Note::folder)
        .toList();
  }

  /**
   * Ends those of a folder that no launcher is using, and gives what is still in force.
   *
   * @param mended commands that take the place of the run's own
   */
  public static List<Reason> end(RunFolder folder, Map<String, String> mended, Consumer<String> say)
      throws IOException {
    if (!DeedFile.exists(folder)) {
      return List.of();
    }
    Plan plan = PlanFile.read(folder.plan()).pastPlan();
    Map<String, String> scripts = new HashMap<>(plan.store().commands());
    scripts.putAll(mended);
    try (DeedBook book = new DeedBook(folder, plan)) {
      Predicate<String> tried =
          end(new StoreCommands(plan, scripts, folder, book), folder, plan, book, say);
      return new Dues(plan, folder.root(), book.known()).inForce(tried);
    }
  }

  /** The same, for a launcher that has taken the folder. */
  public static void end(RunFolder folder, Plan plan, DeedBook book, Consumer<String> say) {
    var unused =
        end(
            new StoreCommands(plan, plan.store().commands(), folder, book),
            folder,
            plan,
            book,
            say);
  }

  /** A book also tells of other hosts' faults. This gives the nodes that are this host's own. */
  private static Predicate<String> end(
      StoreCommands commands, RunFolder folder, Plan plan, DeedBook book, Consumer<String> say) {
    // A command that is still running could apply its fault after the undo.
    Underway.commands(folder).awaitEnd();
    Map<String, CommandVictim> own = new HashMap<>();
    if (reachesMembers(folder, plan)) {
      own.putAll(commands.members());
    }
    Supervisor.listed(folder)
        .forEach(
            node ->
                own.put(
                    node.name(),
                    commands.process(node.name(), node.address(), node.dataDir(), node::pid)));
    List<String> nodes =
        book.known().inForce().stream().map(Deed::node).distinct().sorted().toList();
    for (String node : nodes) {
      CommandVictim victim = own.get(node);
      if (victim != null) {
        try {
          victim.abandon();
          say.accept("Ended the faults that the run had left in force on " + node + ".");
        } catch (IOException e) {
          say.accept("A fault was not ended: on " + node + ", " + e.getMessage() + ".");
        }
      }
    }
    return own::containsKey;
  }

  /** The reasons are those of an unfinished run, as `clean` may yet discharge them. */
  private static void addToReport(RunFolder folder, List<Reason> left) throws IOException {
    if (!left.isEmpty()) {
      List<Reason> reasons =
          left.stream().map(each -> new Reason(ReasonCode.UNFINISHED, each.text())).toList();
      new ReportFiles(folder.root()).show(Report.read(folder.root()).withMore(reasons));
    }
  }

  /** In a fleet only the first host does. The folder's plan begins with its host's name. */
  private static boolean reachesMembers(RunFolder folder, Plan plan) {
    Plan.Fleet fleet = plan.fleet();
    return fleet == null
        || RunFolder.read(folder.plan())
            .orElse("")
            .startsWith("# On host " + fleet.hosts().get(0) + "\n");
  }
}
