package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.audit.Migration;
import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.wire.Json;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * This user's runs that hold a prefix or owe an undo. Each has a note outside its folder, with all
 * that it takes to tidy up after the run, since the folder may be deleted.
 */
public final class OwingRuns {
  private static final Logger LOG = LoggerFactory.getLogger(OwingRuns.class);

  public static final Migration MIGRATION =
      Migration.NONE
          .add(Note.class, "holds", false)
          .add(Note.class, "id", "")
          .add(Note.class, "plan", null)
          .add(Note.class, "undos", List.of());

  private static final JsonMapper STORED = MIGRATION.on(Json.MAPPER.rebuild());

  private OwingRuns() {}

  /** One of the plan's commands that has yet to be run for a node. */
  public record Undo(
      String node, String command, List<String> arguments, Map<String, String> variables) {}

  /**
   * What one run holds and owes.
   *
   * @param began of the launcher, as in {@link Life}
   * @param id the folder's
   * @param holds whether the run has claimed the store and its followers, and not released them
   */
  public record Note(
      String root,
      String prefix,
      List<String> endpoints,
      boolean faults,
      long pid,
      String began,
      String id,
      @Nullable String plan,
      boolean holds,
      List<Undo> undos) {

    public static Note parse(String json) {
      return STORED.readValue(json, Note.class);
    }

    public boolean launcherLives() {
      return Life.parse(pid + "." + began).filter(Life::goesOn).isPresent();
    }

    public RunFolder folder() {
      return new RunFolder(Path.of(root));
    }

    /** Whether the run's folder is still there, and no other run's. */
    public boolean hasFolder() {
      return Files.isReadable(folder().plan()) && folder().id().equals(id);
    }

    /** Takes the folder's place for the commands that are under way, and for their logs. */
    public RunFolder standIn() {
      return new RunFolder(dir().resolve(name(root, id)));
    }

    public Optional<Plan> pastPlan() {
      return Optional.ofNullable(plan)
          .or(() -> RunFolder.read(folder().plan()))
          .map(text -> PlanFile.of(root, text).pastPlan());
    }

    /** A store with no endpoints is known only by its whole description. */
    public boolean isOn(Plan.Store store) {
      return store.endpoints().isEmpty()
          ? endpoints.isEmpty() && pastPlan().map(Plan::store).equals(Optional.of(store))
          : prefix.equals(store.prefix()) && !Collections.disjoint(endpoints, store.endpoints());
    }

    /** The same as it is on disk now. */
    public Optional<Note> reread() {
      return read(file(root, id));
    }

    public void paid(String node, String command) {
      change(this, now -> now.with(now.holds, now.undosBut(node, command)));
    }

    /** For a note with no undos of its own, that also ends it. */
    public void released() {
      change(this, now -> now.with(false, now.undos));
    }

    private List<Undo> undosBut(String node, String command) {
      return undos.stream()
          .filter(undo -> !(undo.node.equals(node) && undo.command.equals(command)))
          .toList();
    }

    private Note with(boolean holding, List<Undo> owed) {
      return new Note(
          root, prefix, endpoints, !owed.isEmpty(), pid, began, id, plan, holding, owed);
    }

    /** Writes this note, with what an earlier launcher of the folder has left in it. */
    public void hold() {
      change(this, now -> with(true, now.undos));
    }

    /** The same, for one more undo. If it throws, the fault must not be applied. */
    public void owe(Undo undo) throws IOException {
      write(
          this,
          now ->
              with(
                  now.holds,
                  Stream.concat(now.undosBut(undo.node, undo.command).stream(), Stream.of(undo))
                      .toList()));
    }
  }

  /** This process's note for a folder. It is on disk only while something is held or owed. */
  public static Note of(RunFolder folder, Plan plan) {
    Life self = Life.current();
    return new Note(
        folder.root().toString(),
        plan.store().prefix(),
        plan.store().endpoints(),
        false,
        self.pid(),
        Long.toString(self.began()),
        folder.id(),
        plan.toToml(),
        false,
        List.of());
  }

  public static List<Note> all() {
    return files().flatMap(file -> read(file).stream()).toList();
  }

  /** The notes that are damaged. Each may be that of a run which left a fault in force. */
  public static List<Path> unreadable() {
    return files().filter(file -> read(file).isEmpty() && Files.exists(file)).toList();
  }

  /** Says so, and what to do about it, if this user's runs cannot keep notes. */
  public static Optional<String> whyNoneIsKept() {
    Path nearest =
        Stream.iterate(dir(), Path::getParent).filter(Files::exists).findFirst().orElseThrow();
    return Files.isDirectory(nearest) && Files.isWritable(nearest)
        ? Optional.empty()
        : Optional.of(
            "cannot write in %s, where a run notes the faults that it has yet to end; set XDG_STATE_HOME to a folder that lasts"
                .formatted(dir()));
  }

  private static Stream<Path> files() {
    File[] entries = dir().toFile().listFiles((any, name) -> name.matches("[^.]+\\.note"));
    return Stream.of(Objects.requireNonNullElse(entries, new File[0])).map(File::toPath);
  }

  /** Those of the runs that have had this folder's path. */
  public static List<Note> at(RunFolder folder) {
    return all().stream().filter(note -> note.folder().root().equals(folder.root())).toList();
  }

  /** For a change whose loss leaves no fault unknown: the store itself knows who holds a prefix. */
  private static void change(Note note, UnaryOperator<Note> how) {
    try {
      write(note, how);
    } catch (IOException e) {
      LOG.debug("The note of {} stays as it was", note.root, e);
    }
  }

  private static synchronized void write(Note note, UnaryOperator<Note> how) throws IOException {
    Path file = file(note.root, note.id);
    Optional<Note> before = read(file);
    Note after = how.apply(before.orElseGet(() -> note.with(false, List.of())));
    if (!after.holds && after.undos.isEmpty()) {
      Files.deleteIfExists(file);
      FileUtils.deleteQuietly(note.standIn().root().toFile());
    } else if (!before.equals(Optional.of(after))) {
      Files.createDirectories(note.standIn().state());
      Files.setPosixFilePermissions(dir(), PosixFilePermissions.fromString("rwx------"));
      RunFolder.replaceDurably(file, Json.MAPPER.writeValueAsString(after));
    }
  }

  private static Optional<Note> read(Path file) {
    try {
      return RunFolder.read(file).map(Note::parse);
    } catch (JacksonException | UncheckedIOException damaged) {
      return Optional.empty();
    }
  }

  private static String name(String root, String id) {
    return UUID.nameUUIDFromBytes((id + root).getBytes(UTF_8)).toString();
  }

  private static Path file(String root, String id) {
    return dir().resolve(name(root, id) + ".note");
  }

  private static Path dir() {
    return UserState.dir().resolve("owing");
  }
}
