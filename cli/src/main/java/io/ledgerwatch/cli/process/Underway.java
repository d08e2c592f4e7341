package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.report.Words;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The user's scripts of one kind that are running now. One whose launcher is killed goes on, and
 * may act later than whoever tidies up, so each leaves a file named for its process.
 *
 * @param limit how long each may take
 */
public record Underway(RunFolder folder, String kind, Duration limit) {
  public static Underway commands(RunFolder folder, Duration limit) {
    return new Underway(folder, "commands", limit);
  }

  public static Underway hook(RunFolder folder) {
    return new Underway(folder, "hook", Duration.ofMinutes(5));
  }

  /** Whether the run has started any script. */
  static boolean any(RunFolder folder) {
    return root(folder).toFile().exists();
  }

  /** The script, made to leave its file first. Its lines keep their numbers. */
  public String registered(String script) {
    // A folder that has been deleted is not made again.
    root(folder).toFile().mkdir();
    dir().mkdir();
    files().stream().filter(file -> process(file).isEmpty()).forEach(File::delete);
    // The script may outlive this process, and its way to the folder.
    Path named = folder.root().resolve(folder.way().relativize(dir().toPath()));
    return "true 2>/dev/null >%s/%s; %s"
        .formatted(Words.argument(named.toString()), Life.OF_SHELL, script);
  }

  /** Waits for each as long as its launcher would have, and then kills it. */
  public void awaitEnd() {
    for (File file : files()) {
      long left = Math.min(0, file.lastModified() - System.currentTimeMillis()) + limit.toMillis();
      long deadline = System.nanoTime() + Duration.ofMillis(left).toNanos();
      if (!Shell.await(() -> process(file).isEmpty(), deadline)) {
        process(file).ifPresent(Shell::kill);
      }
    }
  }

  private static Optional<ProcessHandle> process(File file) {
    return Life.parse(file.getName())
        .filter(Life::goesOn)
        .map(Life::pid)
        .flatMap(ProcessHandle::of);
  }

  private List<File> files() {
    File[] files = dir().listFiles();
    return List.of(Objects.requireNonNullElse(files, new File[0]));
  }

  private File dir() {
    return root(folder).resolve(kind).toFile();
  }

  private static Path root(RunFolder folder) {
    return folder.state().resolve("underway");
  }
}
