package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.process.Descendants;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Tells which node of a run holds a TCP socket, from what Linux shows of its own processes. */
public final class SocketOwners {
  private static final Path TABLES = Path.of("/proc/self/net");

  /** A pair of ports is not used again this soon. */
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RunFolder folder;

  /** Fair, or connections that no node owns would keep a cluster's own waiting until they fail. */
  private final ReentrantLock reading = new ReentrantLock(true);

  private volatile Map<String, String> nodeByPorts = Map.of();
  private volatile long readAt = System.nanoTime();

  SocketOwners(RunFolder folder) {
    this.folder = folder;
  }

  public static boolean available() {
    return Files.isReadable(TABLES.resolve("tcp"));
  }

  /** The remote port of a listening socket is 0. */
  Optional<String> of(int localPort, int remotePort) {
    String ports = "%04X %04X".formatted(localPort, remotePort);
    long askedAt = System.nanoTime();
    String known = askedAt - readAt < FRESH_NANOS ? nodeByPorts.get(ports) : null;
    if (known != null) {
      return Optional.of(known);
    }
    reading.lock();
    try {
      // When a cut begins, every connection asks at once. One reading serves all that waited.
      if (readAt - askedAt < 0
          && (askedAt - readAt >= FRESH_NANOS || !nodeByPorts.containsKey(ports))) {
        long startedAt = System.nanoTime();
        nodeByPorts = read();
        readAt = startedAt;
      }
      return Optional.ofNullable(nodeByPorts.get(ports));
    } finally {
      reading.unlock();
    }
  }

  private Map<String, String> read() {
    Map<String, String> nodeByFile = new HashMap<>();
    for (JsonNode node : Json.MAPPER.readTree(RunFolder.read(folder.nodesFile()).orElse("[]"))) {
      String name = node.get("name").asString();
      boolean ours = node.get("side").asString().equals("harness");
      ProcessHandle.of(node.get("pid").asLong()).stream()
          .flatMap(
              root -> Stream.concat(Stream.of(root), ours ? Stream.of() : Descendants.of(root)))
          .forEach(process -> openFiles(process).forEach(file -> nodeByFile.put(file, name)));
    }
    Map<String, String> found = new HashMap<>();
    for (String table : List.of("tcp", "tcp6")) {
      RunFolder.read(TABLES.resolve(table))
          .orElse("")
          .lines()
          .skip(1)
          .forEach(
              line -> {
                // sl, local address:port, remote address:port, six more, inode
                String[] columns = line.strip().split(" +", -1);
                String node = nodeByFile.get("socket:[" + columns[9] + "]");
                if (node != null) {
                  found.put(port(columns[1]) + " " + port(columns[2]), node);
                }
              });
    }
    return found;
  }

  private static List<String> openFiles(ProcessHandle process) {
    try (Stream<Path> files = Files.list(Path.of("/proc", Long.toString(process.pid()), "fd"))) {
      return files.map(SocketOwners::target).toList();
    } catch (IOException | UncheckedIOException dead) {
      return List.of();
    }
  }

  private static String port(String address) {
    return address.substring(address.indexOf(':') + 1);
  }

  private static String target(Path link) {
    try {
      return Files.readSymbolicLink(link).toString();
    } catch (IOException closedMeanwhile) {
      return "";
    }
  }
}
