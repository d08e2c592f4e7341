package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.process.OwingRuns.Note;
import io.ledgerwatch.cli.process.OwingRuns.Undo;
import io.ledgerwatch.cli.process.Secrets;
import io.ledgerwatch.cli.process.Underway;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Ends the faults of a dead launcher whose folder is gone, from the note that it kept elsewhere.
 */
public final class NotedFaults {
  private NotedFaults() {}

  /**
   * Tells whether none is left in force.
   *
   * @param mended commands that take the place of the run's own
   */
  public static boolean end(Note note, Map<String, String> mended, Consumer<String> say)
      throws IOException {
    if (!note.faults()) {
      return true;
    }
    if (note.plan() == null) {
      say.accept(
          "The run in %s may have left a fault in force, and its record is gone."
                  .formatted(note.root())
              + " Check each member, and run that plan's undo commands yourself.");
      note.released();
      return false;
    }
    RunFolder standIn = note.standIn();
    try (FileChannel turn =
        FileChannel.open(
            standIn.state().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      // The reaper and `clean` may both be here.
      turn.lock();
      Plan plan = note.pastPlan().orElseThrow();
      Underway underway = Underway.commands(standIn, plan.longestCommand());
      // A command that is still running could apply its fault after the undo.
      underway.awaitEnd();
      Secrets.learn(plan);
      for (Undo undo : owed(note)) {
        String script =
            mended.getOrDefault(undo.command(), plan.store().commands().get(undo.command()));
        undo(note, undo, Objects.requireNonNull(script), underway, say);
      }
    } catch (NoSuchFileException noteRemoved) {
      // Another process has just ended them.
    }
    List<Undo> left = owed(note);
    for (Undo undo : left) {
      say.accept(
          "A fault of the run in %s may still be in force on %s. To end it, run `ledgerwatch clean PLAN` with a store.commands.%s that works."
              .formatted(note.root(), undo.node(), undo.command()));
    }
    return left.isEmpty();
  }

  private static void undo(
      Note note, Undo undo, String script, Underway underway, Consumer<String> say) {
    RunFolder standIn = note.standIn();
    try {
      Files.createDirectories(standIn.logs());
      StoreCommands.run(
          undo.command(),
          script,
          underway,
          undo.arguments(),
          variables(note, undo),
          standIn.log(undo.node()));
      note.paid(undo.node(), undo.command());
      if (owed(note).stream().noneMatch(other -> other.node().equals(undo.node()))) {
        say.accept(Leftovers.ended(undo.node()));
      }
    } catch (IOException e) {
      say.accept(Leftovers.notEnded(undo.node(), e));
    }
  }

  /** Another run may have the process id and the path of a node by now. */
  private static Map<String, String> variables(Note note, Undo undo) {
    Map<String, String> all = new HashMap<>(undo.variables());
    all.computeIfPresent(
        "LEDGERWATCH_PID", (name, pid) -> Long.toString(Leftovers.harmless(Long.parseLong(pid))));
    if (!note.hasFolder() && Files.exists(note.folder().plan())) {
      all.computeIfPresent(
          "LEDGERWATCH_DATA", (name, path) -> note.standIn().ownData(path).toString());
    }
    return all;
  }

  /** A member is healed and resumed before it is restarted. */
  private static List<Undo> owed(Note note) {
    return note.reread().stream()
        .flatMap(now -> now.undos().stream())
        .sorted(Comparator.comparing(undo -> undo.command().equals(Effect.RESTART)))
        .toList();
  }
}
