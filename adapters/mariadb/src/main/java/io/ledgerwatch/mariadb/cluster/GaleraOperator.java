package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.HaltNote;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.VotedOut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Does what Galera leaves to a person: it tells each node that starts whether to join the cluster
 * or to found it. A cluster is founded only once every node has shown its position, and on the most
 * advanced one, so that no commit on any disk is lost. The other half is in {@code member.sh}.
 */
final class GaleraOperator implements ClusterOperator {
  /** In the server's data folder. It is relative because a socket's path must be short. */
  static final String SOCKET = "server.sock";

  private static final Duration QUICK = Duration.ofSeconds(1);

  /** Nodes that lost their quorum find each other again by themselves, given this long. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  /** How long a node may go on joining a cluster that is no longer there. */
  private static final Duration JOIN_LIMIT = Duration.ofSeconds(5);

  private final List<MariaServer> servers;
  private final Map<Integer, Long> votedOutAt = new HashMap<>();
  private final List<Path> folders;
  private final Path tools;
  private long primarySeenAt = System.nanoTime();
  private long leaderlessSince = System.nanoTime();

  enum Phase {
    /** Its script waits for an order. */
    WAITING,
    /** In the component that takes writes. */
    PRIMARY,
    /** Running, with no quorum. */
    STRANDED,
    /** Running, but Galera has closed its link to the group after an error, and will not retry. */
    DISCONNECTED,
    /** The same, because it could not apply a commit. Starting it again replaces all its data. */
    VOTED_OUT,
    /** Dead, paused, recovering or joining. */
    SILENT
  }

  /**
   * @param seqno Galera's count of its commits
   * @param peers how many nodes it is in touch with, itself included
   */
  record State(Phase phase, long seqno, int peers) {
    static final State SILENT = new State(Phase.SILENT, -1, 0);
  }

  GaleraOperator(List<MariaServer> servers, List<Path> folders, Path tools) {
    this.servers = servers;
    this.folders = List.copyOf(folders);
    this.tools = tools;
  }

  /** The node on which to found the cluster, if that is needed and safe now. */
  static OptionalInt founder(List<State> states) {
    boolean allShown =
        states.stream().allMatch(s -> s.phase() == Phase.WAITING || s.phase() == Phase.STRANDED);
    // Stranded nodes that are merely cut off from each other will have their quorum back.
    boolean stuck =
        states.stream().anyMatch(s -> s.phase() == Phase.WAITING || s.peers() == states.size());
    return IntStream.range(0, allShown && stuck ? states.size() : 0)
        .reduce((best, next) -> isAhead(states.get(next), states.get(best)) ? next : best);
  }

  /**
   * A node learns the cluster's GTID domain from its state transfer, and one that needs none may go
   * on in domain 0. So it waits until the cluster has moved, which dropping that node makes it do.
   */
  static boolean mayJoin(State node, List<State> states) {
    return node.phase() == Phase.WAITING
        && states.stream().anyMatch(s -> s.phase() == Phase.PRIMARY && s.seqno() != node.seqno());
  }

  @Override
  public Optional<String> unformed() {
    for (Path folder : folders) {
      read(folder.resolve("refused"))
          .ifPresent(
              why -> {
                throw new IllegalArgumentException("MariaDB does not start: " + why);
              });
    }
    return servers.stream()
        .filter(server -> !"Synced".equals(status(server).get("wsrep_local_state_comment")))
        .map(server -> server.endpoint() + " has not caught up")
        .findFirst();
  }

  @Override
  public synchronized void tend() {
    List<Optional<Path>> waiting = folders.stream().map(folder -> note(folder, "waiting")).toList();
    List<State> states =
        IntStream.range(0, servers.size())
            .mapToObj(
                i ->
                    waiting
                        .get(i)
                        .map(GaleraOperator::state)
                        .orElseGet(() -> state(servers.get(i))))
            .toList();
    for (int i = 0; i < states.size(); i++) {
      Phase phase = states.get(i).phase();
      if (phase == Phase.PRIMARY || phase == Phase.WAITING) {
        votedOutAt.remove(i);
      } else if (phase == Phase.VOTED_OUT) {
        HaltNote.of(folders.get(i))
            .write("it could not apply a commit, and Galera voted it out as inconsistent");
      }
      if (mayJoin(states.get(i), states)) {
        waiting.get(i).ifPresent(file -> answer(file, "go", "join"));
      } else if (phase == Phase.DISCONNECTED || (phase == Phase.VOTED_OUT && hasBeenRead(i))) {
        note(folders.get(i), "go").ifPresent(go -> answer(go, "stop", ""));
      }
    }
    if (states.stream().anyMatch(state -> state.phase() == Phase.PRIMARY)) {
      primarySeenAt = System.nanoTime();
    } else if (System.nanoTime() - primarySeenAt > JOIN_LIMIT.toNanos()) {
      folders.forEach(GaleraOperator::stopJoining);
    }
    OptionalInt founder = founder(states);
    if (founder.isEmpty()) {
      leaderlessSince = System.nanoTime();
    } else if (waiting.stream().allMatch(Optional::isPresent)
        || System.nanoTime() - leaderlessSince > GRACE.toNanos()) {
      int node = founder.getAsInt();
      waiting.get(node).ifPresentOrElse(file -> answer(file, "go", "found"), () -> bootstrap(node));
      leaderlessSince = System.nanoTime();
    }
  }

  private boolean hasBeenRead(int node) {
    long now = System.nanoTime();
    return now - votedOutAt.computeIfAbsent(node, first -> now) > INQUEST.toNanos();
  }

  private static boolean isAhead(State one, State other) {
    return one.seqno() > other.seqno()
        || (one.seqno() == other.seqno() && one.peers() > other.peers());
  }

  /** The file that a live script has left, with its process id after the dot. */
  private static Optional<Path> note(Path folder, String kind) {
    String[] names = folder.toFile().list((dir, name) -> name.matches(kind + "\\.[0-9]+"));
    return Stream.of(names == null ? new String[0] : names)
        .filter(name -> ProcessHandle.of(Long.parseLong(name.replace(kind + ".", ""))).isPresent())
        .map(folder::resolve)
        .findFirst();
  }

  /**
   * A joiner whose cluster vanishes waits for ever, and takes no connection on which to show its
   * position. It has no socket yet, and has committed nothing, so it can start again.
   */
  private static void stopJoining(Path folder) {
    note(folder, "go")
        .filter(go -> read(go).equals(Optional.of("join")))
        .filter(go -> !Files.exists(folder.resolve("data").resolve(SOCKET)))
        .ifPresent(go -> answer(go, "stop", ""));
  }

  /** The file holds a position such as {@code UUID:4711,1-1-4700}. */
  private static State state(Path waiting) {
    return read(waiting)
        .map(position -> Long.parseLong(position.replaceAll("^[^:]*:|,.*", "")))
        .map(seqno -> new State(Phase.WAITING, seqno, 0))
        .orElse(State.SILENT);
  }

  private static State state(MariaServer server) {
    try {
      Map<String, String> status = status(server);
      return new State(
          phase(status),
          Long.parseLong(status.getOrDefault("wsrep_last_committed", "-1")),
          Integer.parseInt(status.getOrDefault("wsrep_cluster_size", "0")));
    } catch (StoreException silent) {
      return State.SILENT;
    }
  }

  static Phase phase(Map<String, String> status) {
    if ("OFF".equals(status.get("wsrep_connected"))) {
      return VotedOut.shows(status) ? Phase.VOTED_OUT : Phase.DISCONNECTED;
    }
    return "Primary".equals(status.get("wsrep_cluster_status")) ? Phase.PRIMARY : Phase.STRANDED;
  }

  private static Map<String, String> status(MariaServer server) {
    return server.once(QUICK, connection -> MariaServer.status(connection, "wsrep%"));
  }

  /** Replaces a script's file by one of another kind. */
  private static void answer(Path note, String kind, String text) {
    String name = note.getFileName().toString().replaceFirst("^[a-z]+", kind);
    try {
      Files.writeString(note.resolveSibling(name), text + "\n");
      Files.deleteIfExists(note);
    } catch (IOException wipedMeanwhile) {
      // The node will ask again.
    }
  }

  /** Only the user who runs the server may do this, and only through its socket. */
  private void bootstrap(int node) {
    try {
      Process client =
          new ProcessBuilder(
                  tools.resolve("mariadb").toString(),
                  "--no-defaults",
                  "--socket=" + SOCKET,
                  "--user=" + System.getProperty("user.name"),
                  "--execute=SET GLOBAL wsrep_provider_options = 'pc.bootstrap=YES'")
              .directory(folders.get(node).resolve("data").toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      client.onExit().completeOnTimeout(client, GRACE.toSeconds(), TimeUnit.SECONDS).join();
      client.destroyForcibly();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<String> read(Path file) {
    try {
      return Optional.of(Files.readString(file).strip()).filter(text -> !text.isEmpty());
    } catch (IOException absent) {
      return Optional.empty();
    }
  }
}
