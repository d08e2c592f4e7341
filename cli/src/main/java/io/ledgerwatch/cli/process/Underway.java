package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.report.Words;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The user's scripts of one kind that are running now. One whose launcher is killed goes on, and
 * may act later than whoever tidies up, so each leaves a file named for its process.
 *
 * @param limit how long each may take
 */
public record Underway(RunFolder folder, String kind, Duration limit) {
  /** A process that began further than this from its file's time only has the same id. */
  private static final Duration SAME_START = Duration.ofSeconds(10);

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  public static Underway commands(RunFolder folder) {
    return new Underway(folder, "commands", Duration.ofMinutes(1));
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
    dir().mkdirs();
    files().stream().filter(file -> process(file).isEmpty()).forEach(File::delete);
    return "true 2>/dev/null >%s/$$; %s".formatted(Words.argument(dir().toString()), script);
  }

  /** Waits for each as long as its launcher would have, and then kills it. */
  public void awaitEnd() {
    for (File file : files()) {
      long left = Math.min(0, file.lastModified() - System.currentTimeMillis()) + limit.toMillis();
      long deadline = System.nanoTime() + Duration.ofMillis(left).toNanos();
      BooleanSupplier ended =
          () -> {
            boolean gone = process(file).isEmpty();
            LockSupport.parkNanos(gone ? 0 : BETWEEN_LOOKS.toNanos());
            return gone;
          };
      if (!Shell.await(ended, deadline)) {
        process(file).ifPresent(Shell::kill);
      }
    }
  }

  /** A zombie has no command line. */
  private static Optional<ProcessHandle> process(File file) {
    Instant made = Instant.ofEpochMilli(file.lastModified());
    return ProcessHandle.of(Long.parseLong(file.getName()))
        .filter(process -> process.info().commandLine().isPresent())
        .filter(
            process ->
                process
                    .info()
                    .startInstant()
                    .filter(start -> Duration.between(start, made).abs().compareTo(SAME_START) < 0)
                    .isPresent());
  }

  private List<File> files() {
    File[] files = dir().listFiles((any, name) -> name.matches("[0-9]+"));
    return List.of(Objects.requireNonNullElse(files, new File[0]));
  }

  private File dir() {
    return root(folder).resolve(kind).toFile();
  }

  private static Path root(RunFolder folder) {
    return folder.state().resolve("underway");
  }
}
