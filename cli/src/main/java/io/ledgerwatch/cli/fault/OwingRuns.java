package io.ledgerwatch.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.wire.Json;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This user's runs that may hold a prefix or have a fault in force, so that `clean` finds them by a
 * plan.
 */
final class OwingRuns {
  private static final Logger LOG = LoggerFactory.getLogger(OwingRuns.class);

  private OwingRuns() {}

  /** It names the store and the launcher, since the folder may be deleted. */
  record Note(
      String root, String prefix, List<String> endpoints, boolean faults, long pid, String began) {
    /** Process ids are given out again. */
    boolean launcherLives() {
      return ProcessHandle.of(pid).flatMap(OwingRuns::began).equals(Optional.of(began));
    }

    RunFolder folder() {
      return new RunFolder(Path.of(root));
    }

    boolean isOn(Plan.Store store) {
      return prefix.equals(store.prefix()) && !Collections.disjoint(endpoints, store.endpoints());
    }
  }

  /** A user with no home can still name the folder to `clean`. */
  static synchronized void add(RunFolder folder, Plan.Store store, boolean faults) {
    ProcessHandle self = ProcessHandle.current();
    String note =
        Json.MAPPER.writeValueAsString(
            new Note(
                folder.root().toString(),
                store.prefix(),
                store.endpoints(),
                faults,
                self.pid(),
                began(self).orElse("")));
    try {
      if (!RunFolder.read(entry(folder)).equals(Optional.of(note))) {
        Files.createDirectories(dir());
        RunFolder.replaceDurably(entry(folder), note);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("Only `clean --out` will find this run", e);
    }
  }

  static void remove(RunFolder folder) {
    entry(folder).toFile().delete();
  }

  static List<Note> all() {
    File[] entries = dir().toFile().listFiles((any, name) -> name.matches("[^.]+\\.note"));
    return Stream.of(Objects.requireNonNullElse(entries, new File[0]))
        .flatMap(entry -> RunFolder.read(entry.toPath()).stream())
        .map(text -> Json.MAPPER.readValue(text, Note.class))
        .toList();
  }

  /** A zombie has no command line. */
  private static Optional<String> began(ProcessHandle process) {
    ProcessHandle.Info info = process.info();
    return info.commandLine().flatMap(any -> info.startInstant()).map(Object::toString);
  }

  private static Path entry(RunFolder folder) {
    return dir()
        .resolve(UUID.nameUUIDFromBytes(folder.root().toString().getBytes(UTF_8)) + ".note");
  }

  private static Path dir() {
    return Optional.ofNullable(System.getenv("XDG_STATE_HOME"))
        .filter(value -> value.startsWith("/"))
        .map(Path::of)
        .orElse(Path.of(System.getProperty("user.home"), ".local", "state"))
        .resolve("ledgerwatch/owing");
  }
}
