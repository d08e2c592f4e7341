package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The processes that write to a folder's path, whatever has become of the folder. Nodes and reapers
 * name it among their words, which the kernel shows to every user.
 */
public final class Occupants {
  private static final String FLAG = "-Dledgerwatch.run=";

  private Occupants() {}

  /** The JVM option by which a process is known as one. */
  static String flag(RunFolder folder) {
    return FLAG + folder.root() + "/";
  }

  /** Refuses a path that a live run has, and waits for the reaper of a killed one. */
  public static void requireNone(RunFolder folder) {
    List<Life> found = of(folder);
    if ((!end(found, Reaper.TO_BE_FREE)
            && (found.stream().anyMatch(each -> words(each).contains(Reaper.WAIT))
                || !end(found, Reaper.TO_BE_REAPED)))
        || !Shell.await(
            () -> !PathLock.isHeld(folder), System.nanoTime() + Reaper.TO_BE_FREE.toNanos())) {
      throw new UsageException(
          "a run whose folder was deleted still uses %s; stop it, or name another folder with --out"
              .formatted(folder.root()));
    }
  }

  private static boolean end(List<Life> lives, Duration limit) {
    return Shell.await(
        () -> lives.stream().noneMatch(Life::goesOn), System.nanoTime() + limit.toNanos());
  }

  /** In a container, the same path is another folder. */
  private static List<Life> of(RunFolder folder) {
    String mounts = proc(Life.current(), "mountinfo");
    File path = real(folder.root().toString());
    return ProcessHandle.allProcesses()
        .flatMap(process -> Life.of(process.pid()).stream())
        .filter(life -> paths(life).anyMatch(path::equals))
        .filter(life -> shareAMount(mounts, proc(life, "mountinfo")))
        .toList();
  }

  /**
   * A mount's line has a number that no other namespace has. Whole lists cannot be compared, as any
   * program may mount something between two reads.
   */
  static boolean shareAMount(String mountinfo, String other) {
    return other.lines().anyMatch(mountinfo.lines().toList()::contains);
  }

  private static Stream<File> paths(Life life) {
    return words(life).stream()
        .filter(word -> word.startsWith(FLAG))
        .map(word -> real(word.substring(FLAG.length())));
  }

  private static List<String> words(Life life) {
    byte[] bytes = proc(life, "cmdline").getBytes(ISO_8859_1);
    return List.of(new String(bytes, UTF_8).split("\0", -1));
  }

  private static String proc(Life life, String name) {
    return Meter.read(Path.of("/proc", Long.toString(life.pid()), name));
  }

  private static File real(String path) {
    try {
      return new File(path).getCanonicalFile();
    } catch (IOException notOursToSee) {
      return new File(path);
    }
  }
}
