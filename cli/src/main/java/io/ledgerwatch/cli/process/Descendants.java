package io.ledgerwatch.cli.process;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The processes below one. Java's own method reads the whole machine's process table each time,
 * which takes seconds on a busy host, and faults would come that much too late.
 */
public final class Descendants {
  private static final boolean LISTED = Files.exists(Path.of("/proc/thread-self/children"));

  private static volatile ProcessTable table = ProcessTable.EMPTY;

  private Descendants() {}

  /** For one that asks often, and about several parents. It may go by the moment of this call. */
  public static Function<ProcessHandle, Stream<ProcessHandle>> now() {
    if (LISTED) {
      return Descendants::of;
    }
    ProcessTable latest = table.refreshed();
    table = latest;
    return latest::below;
  }

  /** Parents come before their children. It is exact only if none of them is running. */
  public static Stream<ProcessHandle> of(ProcessHandle parent) {
    if (!LISTED) {
      return parent.descendants();
    }
    Path threads = Path.of("/proc", Long.toString(parent.pid()), "task");
    return Stream.ofNullable(threads.toFile().list())
        .flatMap(Arrays::stream)
        .flatMap(id -> Arrays.stream(Meter.read(threads.resolve(id + "/children")).split(" ", -1)))
        .filter(pid -> !pid.isEmpty())
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
        .flatMap(child -> Stream.concat(Stream.of(child), of(child)));
  }
}
