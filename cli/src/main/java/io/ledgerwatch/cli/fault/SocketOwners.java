package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.process.Descendants;
import io.ledgerwatch.wire.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Tells which node of a run holds a TCP socket, from what Linux shows of its own processes. */
public final class SocketOwners {
  /** The holder of this process's own sockets, for which every node would be searched in vain. */
  static final String LAUNCHER = "";

  private static final Path TABLES = Path.of("/proc/self/net");

  /** The state and the empty queues of a closed socket. Most of a busy machine's are such. */
  private static final String TIME_WAIT = " 06 00000000:00000000 ";

  /** A pair of ports is not used again this soon. */
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RunFolder folder;

  private final Reading<String> socketByPorts = new Reading<>(() -> readSockets(TABLES));
  private final Reading<Holder> holderByFile = new Reading<>(this::readHolders);

  /**
   * Those that have held a socket that was asked for. A look at all processes can outlast a
   * caller's patience, and each of its new tries would wait for another.
   */
  private final Set<Holder> usual = ConcurrentHashMap.newKeySet();

  private record Holder(String node, ProcessHandle process) {}

  SocketOwners(RunFolder folder) {
    this.folder = folder;
  }

  public static boolean available() {
    return Files.isReadable(TABLES.resolve("tcp"));
  }

  /** The remote port of a listening socket is 0. */
  Optional<String> of(int localPort, int remotePort) {
    String ports = "%04X %04X".formatted(localPort, remotePort);
    Optional<Holder> holder = socketByPorts.find(ports).flatMap(this::holderOf);
    holder.ifPresent(usual::add);
    return holder.map(Holder::node);
  }

  private Optional<Holder> holderOf(String socket) {
    return holderByFile
        .recall(socket)
        .or(() -> usual.stream().filter(each -> openFiles(each.process).contains(socket)).findAny())
        .or(() -> holderByFile.find(socket));
  }

  private Map<String, Holder> readHolders() {
    usual.removeIf(each -> !each.process.isAlive());
    Map<String, Holder> found = new HashMap<>();
    Function<ProcessHandle, Stream<ProcessHandle>> below = Descendants.now();
    for (JsonNode node : Json.MAPPER.readTree(RunFolder.read(folder.nodesFile()).orElse("[]"))) {
      boolean ours = node.get("side").asString().equals("harness");
      ProcessHandle.of(node.get("pid").asLong()).stream()
          .flatMap(root -> Stream.concat(Stream.of(root), ours ? Stream.of() : below.apply(root)))
          .map(process -> new Holder(node.get("name").asString(), process))
          .forEach(holder -> openFiles(holder.process).forEach(file -> found.put(file, holder)));
    }
    Holder launcher = new Holder(LAUNCHER, ProcessHandle.current());
    openFiles(launcher.process).forEach(file -> found.putIfAbsent(file, launcher));
    return found;
  }

  /**
   * Reads line by line. A read of a whole table would leave each relay's thread with a buffer of
   * that size outside the heap, which the C library does not give back when the thread ends.
   */
  static Map<String, String> readSockets(Path tables) {
    Map<String, String> found = new HashMap<>();
    for (String table : List.of("tcp", "tcp6")) {
      try (BufferedReader reader = Files.newBufferedReader(tables.resolve(table))) {
        reader
            .lines()
            .skip(1)
            .filter(line -> !line.contains(TIME_WAIT))
            .map(SocketOwners::fields)
            .forEach(
                row -> found.put(port(row[1]) + " " + port(row[2]), "socket:[" + row[9] + "]"));
      } catch (NoSuchFileException e) {
        // A kernel with no IPv6 has no such table.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return found;
  }

  /** They are sl, local address:port, remote address:port, six more, and the inode. */
  private static String[] fields(String line) {
    StringTokenizer words = new StringTokenizer(line, " ");
    String[] fields = new String[10];
    Arrays.setAll(fields, any -> words.nextToken());
    return fields;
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

  /** When a cut begins, every connection asks at once. One reading serves all that waited. */
  private static final class Reading<T> {
    private final Supplier<Map<String, T>> reader;

    /**
     * Fair, or connections that no node owns would keep a cluster's own waiting until they fail.
     */
    private final ReentrantLock turn = new ReentrantLock(true);

    private volatile Map<String, T> last = Map.of();
    private volatile long readAt = System.nanoTime();

    Reading(Supplier<Map<String, T>> reader) {
      this.reader = reader;
    }

    /** From the last reading, however old. */
    Optional<T> recall(String key) {
      return Optional.ofNullable(last.get(key));
    }

    Optional<T> find(String key) {
      long askedAt = System.nanoTime();
      return fresh(key, askedAt).or(() -> read(key, askedAt));
    }

    private Optional<T> fresh(String key, long askedAt) {
      return askedAt - readAt < FRESH_NANOS ? recall(key) : Optional.empty();
    }

    private Optional<T> read(String key, long askedAt) {
      turn.lock();
      try {
        if (readAt - askedAt < 0 && fresh(key, askedAt).isEmpty()) {
          long startedAt = System.nanoTime();
          last = reader.get();
          readAt = startedAt;
        }
        return recall(key);
      } finally {
        turn.unlock();
      }
    }
  }
}
