package io.ledgerwatch.refstore.commit;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.Sockets;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.FeedCalls;
import io.ledgerwatch.refstore.feed.ShardRange;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import tools.jackson.databind.JsonNode;

/** Three commit nodes in this process, on real sockets and disks. */
final class Tier implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  static final RefStoreLayout LAYOUT = RefStoreLayout.of(1, 100, 1, 0, true, 1 << 20, 1);

  private static final Method STANDING = new Method("raft.standing");

  private final Path dir;
  private final long logBudgetBytes;
  private final Sockets sockets = new Sockets();
  private final Map<String, CommitNode> nodes = new ConcurrentHashMap<>();

  Tier(Path dir, long logBudgetBytes) {
    this.dir = dir;
    this.logBudgetBytes = logBudgetBytes;
    RefStoreLayout.COMMIT_NODES.forEach(this::network);
    RefStoreLayout.COMMIT_NODES.forEach(this::start);
  }

  Network network(String name) {
    return sockets.network(name);
  }

  Path disk(String name) {
    return dir.resolve(name);
  }

  Path planted() {
    return dir.resolve("planted.jsonl");
  }

  void start(String name) {
    nodes.put(name, new CommitNode(LAYOUT, network(name), disk(name), planted(), logBudgetBytes));
  }

  /** The network goes first, so that no peer hears of the shutdown. */
  void stop(String name) {
    if (nodes.containsKey(name)) {
      sockets.unplug(name);
      nodes.remove(name).close();
    }
  }

  void wipe(String name) throws IOException {
    FileUtils.deleteFully(disk(name));
  }

  void restore(String name, Path backup) throws IOException {
    wipe(name);
    copy(backup, disk(name));
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file).toString()));
      }
    }
  }

  Set<String> cutOff() {
    return sockets.cutOff();
  }

  Optional<String> leaderNow() {
    return nodes.keySet().stream()
        .filter(name -> !cutOff().contains(name))
        .filter(this::leads)
        .findAny();
  }

  boolean leads(String name) {
    return succeeds(
        network("test").call(name, CommitCalls.READY, new Out(), Duration.ofSeconds(1)));
  }

  String leader() {
    return await().atMost(PATIENCE).until(this::leaderNow, Optional::isPresent).orElseThrow();
  }

  List<String> followers() {
    String leader = leader();
    return RefStoreLayout.COMMIT_NODES.stream().filter(name -> !name.equals(leader)).toList();
  }

  /** What a node tells a peer that starts. */
  JsonNode testimony(String node) {
    return network("test").call(node, STANDING, new Out(), PATIENCE).join().json(JsonNode.class);
  }

  /** Stops a node, and leaves in its place one that says where it stood and does nothing else. */
  void reduceToWitness(String name) {
    JsonNode testimony = testimony(name);
    stop(name);
    network(name)
        .serve(
            STANDING,
            (caller, body) -> CompletableFuture.completedFuture(new Out().json(testimony)));
  }

  void replaceWitness(String name) {
    sockets.unplug(name);
    start(name);
  }

  /** The log of one node, between two versions. Waits until the node has it. */
  List<Chunk> log(String node, long after, long through) {
    List<Chunk> log = new ArrayList<>();
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(10))
        .ignoreExceptions()
        .until(
            () -> {
              long have = log.isEmpty() ? after : log.get(log.size() - 1).last();
              if (have < through) {
                log.addAll(
                    FeedCalls.pull(
                            network("test"), node, new FeedCalls.Pull(have, false, ShardRange.ALL))
                        .get()
                        .chunks());
              }
              return have >= through;
            });
    return log;
  }

  static boolean succeeds(CompletableFuture<?> call) {
    return call.handle((value, failure) -> failure == null).join();
  }

  @Override
  public void close() {
    sockets.close();
    nodes.values().parallelStream().forEach(CommitNode::close);
  }
}
