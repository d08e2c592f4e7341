package io.ledgerwatch.api.kit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The folder below which members' log files lie, for {@link io.ledgerwatch.api.AbandonedLogs}. A
 * throwaway cluster gives its own. For another cluster, the user's commands may save files there.
 */
public final class LogFolder {
  /** The option that names it. */
  public static final String OPTION = "old_logs";

  /** Reaches {@code member-1/data/pg_wal}. */
  private static final int DEPTH = 3;

  private LogFolder() {}

  /** Refuses a relative path, since each node would resolve it differently. */
  public static Optional<Path> of(Options options) {
    Optional<Path> folder = options.text(OPTION).map(Path::of);
    if (folder.isPresent() && !folder.get().isAbsolute()) {
      throw Options.bad(OPTION, "must be an absolute path");
    }
    return folder;
  }

  /** Each log below the folder: the files of one subfolder that have such names, sorted. */
  public static List<List<Path>> logs(Options options, Pattern name) {
    List<List<Path>> logs = new ArrayList<>();
    of(options).ifPresent(folder -> find(folder, DEPTH, name, logs));
    return logs;
  }

  private static void find(Path folder, int depth, Pattern name, List<List<Path>> logs) {
    List<Path> log = new ArrayList<>();
    for (Path entry : entries(folder)) {
      if (Files.isRegularFile(entry, LinkOption.NOFOLLOW_LINKS)) {
        if (name.matcher(entry.getFileName().toString()).matches()) {
          log.add(entry);
        }
      } else if (depth > 0 && Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
        find(entry, depth - 1, name, logs);
      }
    }
    if (!log.isEmpty()) {
      logs.add(log);
    }
  }

  /** A member that is being cloned may move or remove its folders at any moment. */
  private static List<Path> entries(Path folder) {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    } catch (IOException | UncheckedIOException gone) {
      return List.of();
    }
  }
}
