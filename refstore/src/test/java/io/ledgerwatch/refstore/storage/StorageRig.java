package io.ledgerwatch.refstore.storage;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.mvstore.TableClient;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.FeedBuffer;
import io.ledgerwatch.refstore.feed.FeedCalls;
import io.ledgerwatch.refstore.feed.ShardRange;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.SocketNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Storage nodes on loopback sockets, below commit nodes that serve whatever the test appends. */
final class StorageRig implements AutoCloseable {
  static final int ACCOUNTS = 8;

  final RefStoreLayout layout;
  final TableClient client;
  final Set<String> cutOff = ConcurrentHashMap.newKeySet();
  final Map<String, Long> retained = new ConcurrentHashMap<>();

  /** What each node has last asked a commit node for. */
  final Map<String, ShardRange> pulledShards = new ConcurrentHashMap<>();

  volatile long trimmedThrough;

  /** Makes the commit nodes act as if just restarted: none leads, or knows what is committed. */
  volatile boolean leaderless;

  /** Storage nodes that clients reach, but that get nothing of the log. */
  final Set<String> unfed = ConcurrentHashMap.newKeySet();

  /** Storage nodes that get the log 1.2 s after they ask. */
  final Set<String> far = ConcurrentHashMap.newKeySet();

  final AtomicInteger pullsOfFollowers = new AtomicInteger();
  long version;

  private final Path dir;
  private final long headroomBytes;
  private final Random random = new Random(1);
  private final FeedBuffer log = new FeedBuffer(Long.MAX_VALUE);
  private final long[] balances = new long[ACCOUNTS];
  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<String, SocketNetwork> networks = new HashMap<>();
  private final Map<String, StorageNode> nodes = new HashMap<>();
  private final List<Map<Long, String>> writesByVersion = new ArrayList<>();

  StorageRig(Path dir, int shards, long budgetBytes) {
    this(dir, shards, budgetBytes, StorageNode.HEADROOM_BYTES);
  }

  StorageRig(Path dir, int shards, long budgetBytes, long headroomBytes) {
    this.headroomBytes = headroomBytes;
    this.dir = dir;
    layout = RefStoreLayout.of(shards, ACCOUNTS, shards, 0, true, budgetBytes, 1);
    layout.nodes().forEach(this::listen);
    RefStoreLayout.COMMIT_NODES.forEach(node -> serveLog(networks.get(node)));
    client = StorageNode.client(layout, listen("auditor-1"));
    layout.storageNodes().forEach(this::start);
    Arrays.fill(balances, 1_000_000);
    Map<Long, String> filled = new HashMap<>();
    IntStream.range(0, ACCOUNTS).forEach(account -> filled.put((long) account, "1000000"));
    writesByVersion.add(filled);
    append(new CommitEntry.Fill(new KeyRange(0, ACCOUNTS), bytes("1000000")));
    awaitAll();
  }

  void start(String node) {
    SocketNetwork network = networks.containsKey(node) ? networks.get(node) : listen(node);
    nodes.put(
        node,
        StorageNode.start(
            layout, network, dir.resolve(node), dir.resolve("planted"), headroomBytes));
  }

  void stop(String node) {
    nodes.remove(node).close();
    networks.remove(node).close();
  }

  /** Commits transfers in entries of ten, and then a heartbeat. */
  void transfer(int count) {
    for (int done = 0; done < count; done += 10) {
      CommitEntry.Writes writes = new CommitEntry.Writes(new Longs(0), new Longs(0), new Values(0));
      for (int i = 0; i < 10; i++) {
        int from = random.nextInt(ACCOUNTS);
        int to = (from + 1 + random.nextInt(ACCOUNTS - 1)) % ACCOUNTS;
        int amount = 1 + random.nextInt(5);
        balances[from] -= amount;
        balances[to] += amount;
        long slot = Keys.of(Keys.RECEIPTS, (long) random.nextInt(layout.shards()) << 36 | i);
        String receipt = (version + i) + " " + from + " " + to + " " + amount;
        add(writes, new long[] {from, to, slot}, "" + balances[from], "" + balances[to], receipt);
      }
      append(writes);
    }
    CommitEntry.Writes beat = new CommitEntry.Writes(new Longs(0), new Longs(0), new Values(0));
    add(beat, new long[] {Keys.of(Keys.MARKERS, 0)}, "" + version);
    append(beat);
  }

  void arm(Bug bug, int count, String copy) {
    writesByVersion.add(Map.of());
    append(new CommitEntry.Arm(new Arming((int) version, bug, count, copy)));
  }

  double pin(String name, long at) {
    return client.pins().pin(name, at, Duration.ofMinutes(5)).join();
  }

  List<Strike> strikes() throws IOException {
    return Strike.read(dir.resolve("planted"));
  }

  void awaitAll() {
    RefStoreLayout.COPIES.forEach(this::awaitCopy);
  }

  void awaitCopy(String copy) {
    eventually(() -> client.newest(copy).join() == version);
  }

  static void eventually(Callable<Boolean> condition) {
    await()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofSeconds(40))
        .ignoreExceptions()
        .until(condition);
  }

  /** The rows that a copy should have at a version. */
  Map<Long, String> expected(long at) {
    Map<Long, String> rows = new TreeMap<>();
    writesByVersion.subList(0, (int) at).forEach(rows::putAll);
    return rows;
  }

  Map<Long, String> rows(String copy, long at) {
    Map<Long, String> rows = new TreeMap<>();
    client
        .scan(
            copy,
            at,
            KeyRange.ALL,
            page -> {
              for (int i = 0; i < page.size(); i++) {
                rows.put(page.keys().get(i), text(page.values().get(i)));
              }
            })
        .join();
    return rows;
  }

  /** The versions at which a copy's history differs from the log. */
  List<Long> wrongInHistory(String copy, long after) {
    Map<Long, Map<Long, String>> written = new HashMap<>();
    client
        .changes(
            copy,
            KeyRange.ALL,
            after,
            version,
            page -> {
              for (int i = 0; i < page.size(); i++) {
                written
                    .computeIfAbsent(page.versions().get(i), at -> new HashMap<>())
                    .put(page.keys().get(i), text(page.after().get(i)));
              }
            })
        .join();
    List<Long> wrong = new ArrayList<>();
    for (long at = after + 1; at <= version; at++) {
      if (!written.getOrDefault(at, Map.of()).equals(writesByVersion.get((int) at - 1))) {
        wrong.add(at);
      }
    }
    return wrong;
  }

  @Override
  public void close() {
    client.close();
    nodes.values().forEach(StorageNode::close);
    networks.values().forEach(SocketNetwork::close);
  }

  private void add(CommitEntry.Writes writes, long[] keys, String... values) {
    Map<Long, String> written = new HashMap<>();
    for (int i = 0; i < keys.length; i++) {
      writes.keys().add(keys[i]);
      writes.values().add(bytes(values[i]));
      written.put(keys[i], values[i]);
    }
    writes.ends().add(writes.keys().size());
    writesByVersion.add(written);
  }

  private void append(CommitEntry entry) {
    log.add(Chunk.encode(version, version + entry.versions(), entry, ShardSplitter.in(layout)));
    version += entry.versions();
  }

  private void serveLog(SocketNetwork network) {
    network.serve(
        FeedCalls.PULL,
        (caller, body) -> {
          FeedCalls.Pull pull = FeedCalls.Pull.read(body);
          pulledShards.put(caller, pull.shards());
          if (unfed.contains(caller) || (leaderless && pull.leaderOnly())) {
            throw CallException.refusal(FeedCalls.NOT_LEADER, "it does not lead");
          }
          if (leaderless) {
            pullsOfFollowers.incrementAndGet();
            return CompletableFuture.completedFuture(
                FeedCalls.Pulled.NOTHING.encode(pull.shards()));
          }
          if (pull.after() < trimmedThrough) {
            throw CallException.refusal(FeedCalls.TRIMMED, "trimmed");
          }
          return far.contains(caller)
              ? log.pull(pull)
                  .thenApplyAsync(
                      reply -> reply,
                      CompletableFuture.delayedExecutor(1200, TimeUnit.MILLISECONDS))
              : log.pull(pull);
        });
    network.serve(
        FeedCalls.RETAIN,
        (caller, body) -> {
          retained.put(caller, body.unsigned());
          return CompletableFuture.completedFuture(new Out());
        });
  }

  /** A restarted node gets its old port, so no other node ever dials a port of another test. */
  private SocketNetwork listen(String node) {
    SocketNetwork network =
        new SocketNetwork(
            new SocketNetwork.Settings(node, addresses::get, "a test's secret", false, null, 1),
            peer -> cutOff.contains(peer) == cutOff.contains(node));
    InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    addresses.put(node, network.listen(addresses.getOrDefault(node, any)));
    networks.put(node, network);
    return network;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  static String text(byte[] bytes) {
    return bytes == null ? null : new String(bytes, StandardCharsets.US_ASCII);
  }
}
