package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.report.Resources;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures what the nodes on this machine use. Memory and file handles are read on Linux only. */
public final class Meter {
  private static final Pattern RESIDENT_KB = Pattern.compile("VmRSS:\\s+(\\d+)");
  private static final Pattern STOPPED = Pattern.compile("State:\\s+T");

  /** A folder can hold thousands of files, so its next walk waits this many times as long. */
  private static final int REST = 1000;

  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(10).toNanos();

  private final Map<NodeProcess, Reading> readings = new LinkedHashMap<>();
  private final Set<String> stopped = new HashSet<>();

  /**
   * What the nodes of one role have used.
   *
   * @param peakBytes the sum of each node's own peak of resident memory
   */
  public record Usage(String side, String role, int nodes, long cpuMillis, long peakBytes) {
    public Usage plus(Usage other) {
      return new Usage(
          side,
          role,
          nodes + other.nodes,
          cpuMillis + other.cpuMillis,
          peakBytes + other.peakBytes);
    }
  }

  private static final class Reading {
    long endedMillis;
    Map<ProcessHandle, Long> liveMillis = new HashMap<>();
    long residentBytes;
    long peakBytes;
    long diskBytes;
    long diskDueAt = System.nanoTime();
    long fileHandles;

    long cpuMillis() {
      return endedMillis + liveMillis.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  public Resources sample(Collection<NodeProcess> nodes) {
    stopped.clear();
    boolean members = nodes.stream().anyMatch(one -> one.node().role() == Node.Role.MEMBER);
    Function<ProcessHandle, Stream<ProcessHandle>> below =
        members ? Descendants.now() : Descendants::of;
    for (NodeProcess node : nodes) {
      measure(node, node.family(below), readings.computeIfAbsent(node, key -> new Reading()));
    }
    return new Resources(
        cpuMillis(true),
        cpuMillis(false),
        readings.values().stream().mapToLong(reading -> reading.residentBytes).sum(),
        most(reading -> reading.residentBytes),
        most(reading -> reading.diskBytes),
        most(reading -> reading.fileHandles));
  }

  /** The nodes that were paused at the last sample, by anyone. */
  public Set<String> stopped() {
    return stopped;
  }

  public List<Usage> byRole() {
    Map<Node.Role, Usage> sums = new LinkedHashMap<>();
    readings.forEach(
        (process, reading) -> {
          Node node = process.node();
          sums.merge(
              node.role(),
              new Usage(
                  node.side(), node.role().label(), 1, reading.cpuMillis(), reading.peakBytes),
              Usage::plus);
        });
    return new ArrayList<>(sums.values());
  }

  private void measure(NodeProcess node, List<ProcessHandle> family, Reading reading) {
    long now = System.nanoTime();
    if (now - reading.diskDueAt >= 0) {
      reading.diskBytes = size(node.dataDir().toFile());
      reading.diskDueAt = now + Math.min(LONGEST_REST_NANOS, REST * (System.nanoTime() - now));
    }
    reading.residentBytes = 0;
    reading.fileHandles = 0;
    Map<ProcessHandle, Long> ended = reading.liveMillis;
    reading.liveMillis = new HashMap<>();
    for (ProcessHandle handle : family) {
      long before = Objects.requireNonNullElse(ended.remove(handle), 0L);
      long millis = handle.info().totalCpuDuration().map(Duration::toMillis).orElse(0L);
      reading.liveMillis.put(handle, Math.max(before, millis - node.cpuMillisBefore(handle)));
      Path process = Path.of("/proc", Long.toString(handle.pid()));
      String status = read(process.resolve("status"));
      Matcher resident = RESIDENT_KB.matcher(status);
      reading.residentBytes += resident.find() ? Long.parseLong(resident.group(1)) << 10 : 0;
      String[] handles = process.resolve("fd").toFile().list();
      reading.fileHandles += handles == null ? 0 : handles.length;
      if (STOPPED.matcher(status).find()) {
        stopped.add(node.node().name());
      }
    }
    ended.values().forEach(millis -> reading.endedMillis += millis);
    reading.peakBytes = Math.max(reading.peakBytes, reading.residentBytes);
  }

  private long cpuMillis(boolean harness) {
    return readings.entrySet().stream()
        .filter(entry -> entry.getKey().node().role().harness() == harness)
        .mapToLong(entry -> entry.getValue().cpuMillis())
        .sum();
  }

  private long most(ToLongFunction<Reading> value) {
    return readings.values().stream().mapToLong(value).max().orElse(0);
  }

  /** A file under {@code /proc}, or nothing if its process is gone. */
  static String read(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException gone) {
      return "";
    }
  }

  /** Files come and go as it walks, which {@link File} takes without an exception. */
  private static long size(File file) {
    File[] children = file.listFiles();
    long bytes = children == null ? file.length() : 0;
    for (int i = 0; children != null && i < children.length; i++) {
      bytes += size(children[i]);
    }
    return bytes;
  }
}
