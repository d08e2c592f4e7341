package io.ledgerwatch.cli.fault;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.process.OwingRuns;
import io.ledgerwatch.cli.process.Reaper;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.cli.process.Underway;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.view.ReportFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Ends the faults that a launcher left in force: for its reaper, its restart, and `clean`. */
public final class Leftovers {
  /** Linux gives out only lower ids. To {@code kill}, 0 would be the command's own group. */
  private static final long NO_PROCESS = 1 << 22;

  private Leftovers() {}

  /** The reaper runs this for a launcher that was killed. */
  public static void main(String[] args) throws IOException {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    Consumer<String> terminal = line -> System.err.println("ledgerwatch: " + line);
    try {
      if (Reaper.reapUnlessInUse(folder)) {
        List<Reason> left = end(folder, Map.of(), terminal);
        try {
          addToReport(folder, left);
        } finally {
          left.forEach(reason -> terminal.accept(reason.text()));
        }
      }
    } catch (NoSuchFileException folderDeleted) {
      // Its note is enough.
    } finally {
      for (OwingRuns.Note note : OwingRuns.at(folder)) {
        if (!note.launcherLives() && !(note.hasFolder() && FaultRecordFile.exists(folder))) {
          var unused = NotedFaults.end(note, Map.of(), terminal);
        }
      }
    }
    Underway.hook(folder).awaitEnd();
  }

  /**
   * Ends those of a folder that no launcher is using, and gives what is still in force.
   *
   * @param mended commands that take the place of the run's own
   */
  public static List<Reason> end(RunFolder folder, Map<String, String> mended, Consumer<String> say)
      throws IOException {
    if (!FaultRecordFile.exists(folder)) {
      return List.of();
    }
    Plan plan = PlanFile.read(folder.plan()).pastPlan();
    Map<String, String> scripts = new HashMap<>(plan.store().commands());
    scripts.putAll(mended);
    try (FaultRecordBook book = new FaultRecordBook(folder, plan)) {
      Predicate<String> tried =
          end(new StoreCommands(plan, scripts, folder, book), folder, plan, book, say);
      return new FaultObligations(plan, folder.root(), book.known()).inForce(tried);
    }
  }

  /** The same, for a launcher that has taken the folder. */
  public static void end(RunFolder folder, Plan plan, FaultRecordBook book, Consumer<String> say) {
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
      StoreCommands commands,
      RunFolder folder,
      Plan plan,
      FaultRecordBook book,
      Consumer<String> say) {
    // A command that is still running could apply its fault after the undo.
    Underway.commands(folder, plan.longestCommand()).awaitEnd();
    Map<String, CommandVictim> own = new HashMap<>();
    if (reachesMembers(folder, plan)) {
      own.putAll(commands.members());
    }
    Supervisor.listed(folder)
        .forEach(
            node ->
                own.put(
                    node.name(),
                    commands.process(
                        node.name(),
                        node.address(),
                        folder.ownData(node.dataDir()).toString(),
                        () -> harmless(node.pid()))));
    List<String> nodes =
        book.known().inForce().stream().map(FaultRecord::node).distinct().sorted().toList();
    for (String node : nodes) {
      CommandVictim victim = own.get(node);
      if (victim != null) {
        try {
          victim.abandon();
          say.accept(ended(node));
        } catch (IOException e) {
          say.accept(notEnded(node, e));
        }
      }
    }
    return own::containsKey;
  }

  /** The first host's faults on members, of whose end another host's folder has not heard. */
  public static List<Reason> ofFirstHost(RunFolder folder) throws IOException {
    if (!FaultRecordFile.exists(folder)) {
      return List.of();
    }
    Plan plan = PlanFile.read(folder.plan()).pastPlan();
    try (FaultRecordBook book = new FaultRecordBook(folder, plan)) {
      Set<String> members =
          new StoreCommands(plan, plan.store().commands(), folder, book).members().keySet();
      return reachesMembers(folder, plan)
          ? List.of()
          : new FaultObligations(plan, folder.root(), book.known()).inForce(members::contains);
    }
  }

  /** The run's own processes have ended, so one that has a stored id now is a stranger. */
  static long harmless(long storedPid) {
    return Life.of(storedPid).isPresent() ? NO_PROCESS : storedPid;
  }

  static String ended(String node) {
    return "Ended the faults that the run had left in force on " + node + ".";
  }

  static String notEnded(String node, IOException why) {
    return "A fault was not ended: on " + node + ", " + why.getMessage() + ".";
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
