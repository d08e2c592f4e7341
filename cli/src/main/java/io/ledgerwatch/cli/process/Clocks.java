package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Gives a node a wall clock of its own, with libfaketime. The machine's clock is never touched. */
public final class Clocks {
  private static final String LIBRARY = "libfaketimeMT.so.1";
  private static final List<String> FOLDERS =
      List.of(
          "/usr/lib/x86_64-linux-gnu",
          "/usr/lib/aarch64-linux-gnu",
          "/usr/lib64",
          "/usr/lib",
          "/usr/local/lib");

  private static final String ELSEWHERE =
      "; run it on machines of its own, and shift their clocks with store.commands.clock";

  private Clocks() {}

  /** What this machine lacks, if it cannot shift the clock of this program. */
  public static Optional<String> lack(Path program) {
    if (library().isEmpty()) {
      return Optional.of("libfaketime (on Debian, the package libfaketime)");
    }
    if (holds(program, " Go buildinf:")) {
      return Optional.of(
          "a program that asks the C library for the time, and "
              + program
              + " is written in Go"
              + ELSEWHERE);
    }
    // That allocator calls the library as it starts, which calls the allocator: a deadlock.
    return Optional.of(
            "a program that starts under libfaketime, and "
                + program
                + " uses tcmalloc"
                + ELSEWHERE)
        .filter(text -> holds(program, "TCMALLOC_"));
  }

  /** Words to put before a node's command, for a clock that starts right. */
  public static List<String> fitting(RunFolder folder, String node) throws IOException {
    shift(folder, node, Duration.ZERO);
    return List.of(
        "env",
        "LD_PRELOAD=" + library().orElseThrow(),
        "FAKETIME_TIMESTAMP_FILE=" + folder.clock(node),
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        // With this left on, every timed wait of a JVM returns at once.
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1");
  }

  /** The node sees it within about two seconds. */
  public static void shift(RunFolder folder, String node, Duration offset) throws IOException {
    String seconds = String.format(Locale.ROOT, "%+.3f%n", offset.toMillis() / 1000.0);
    RunFolder.replace(folder.reach(folder.clock(node)), seconds);
  }

  /** Fails unless every process of a node takes its time from the library. */
  public static void requireFitted(RunFolder folder, NodeProcess node) throws IOException {
    Path file = folder.clock(node.node().name());
    Optional<String> us = ProcessHandle.current().info().user();
    for (ProcessHandle process : node.family()) {
      requireFitted(process.pid());
      Optional<String> user = process.info().user();
      if (user.isPresent() && !user.equals(us) && !openToAll(file)) {
        throw new IOException("it runs as " + user.get() + ", who may not read " + file);
      }
    }
  }

  private static void requireFitted(long pid) throws IOException {
    Path process = Path.of("/proc", Long.toString(pid));
    Optional<String> lack = lack(process.resolve("exe"));
    if (lack.isPresent()) {
      throw new IOException("it needs " + lack.get());
    }
    String maps = Meter.read(process.resolve("maps"));
    if (!maps.isEmpty() && !maps.contains(LIBRARY)) {
      throw new IOException("its program has not loaded libfaketime");
    }
  }

  /**
   * The library leaves shared memory behind when its process is killed. A live one keeps its own.
   */
  static void cleanUpAfter(RunFolder folder, String node, long pid) throws IOException {
    if (Files.exists(folder.clock(node)) && Life.of(pid).isEmpty()) {
      Files.deleteIfExists(Path.of("/dev/shm/faketime_shm_" + pid));
      Files.deleteIfExists(Path.of("/dev/shm/sem.faketime_sem_" + pid));
    }
  }

  private static boolean holds(Path program, String marker) {
    return Shell.failure("grep -qaF \"$1\" \"$2\"", List.of(marker, program.toString())).isEmpty();
  }

  private static boolean openToAll(Path file) throws IOException {
    boolean open = Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ);
    for (Path folder = file.getParent(); folder != null; folder = folder.getParent()) {
      open &= Files.getPosixFilePermissions(folder).contains(PosixFilePermission.OTHERS_EXECUTE);
    }
    return open;
  }

  private static Optional<Path> library() {
    return FOLDERS.stream()
        .map(folder -> Path.of(folder, "faketime", LIBRARY))
        .filter(Files::isRegularFile)
        .findFirst();
  }
}
