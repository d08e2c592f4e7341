package io.ledgerwatch.refstore;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.commit.CommitCalls;
import io.ledgerwatch.refstore.feed.Numbers;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * A whole store in this process, and one client that moves money and remembers what it was told.
 */
final class Bank implements AutoCloseable {
  static final int ACCOUNTS = 16;
  static final long SLOT = Keys.of(Keys.RECEIPTS, 0);

  final Store store;

  /** The amounts of the transfers that were acknowledged, in order. */
  final List<Long> acknowledged = new ArrayList<>();

  private final RefStoreLayout layout;
  private final Path dir;
  private final Sockets sockets = new Sockets();
  private final Map<String, AutoCloseable> nodes = new HashMap<>();
  private final RefStoreControl control;
  private final Random random = new Random(1);
  private int orders;
  private int sequence;

  Bank(Path dir, Map<String, String> options) {
    this(dir, options, 1);
  }

  Bank(Path dir, Map<String, String> options, int commitGroups) {
    this.dir = dir;
    layout =
        RefStoreLayout.of(2, ACCOUNTS, 2, 0, true, 16 << 20, 1)
            .in(Mode.of(options))
            .withCommitGroups(commitGroups);
    layout.nodes().forEach(sockets::network);
    layout.nodes().forEach(this::start);
    store = RefStore.open(layout, sockets.network("worker-1"));
    control = new RefStoreControl(layout, sockets.network("launcher"));
  }

  List<String> nodes() {
    return layout.nodes();
  }

  void start(String node) {
    nodes.put(
        node,
        RefStoreNode.start(layout, sockets.network(node), folder(node), dir.resolve("planted")));
  }

  void stop(String node) throws Exception {
    nodes.remove(node).close();
    sockets.replug(node);
  }

  Set<String> cutOff() {
    return sockets.cutOff();
  }

  String leader(int group) {
    Network network = sockets.network("launcher");
    return patiently(
        () ->
            RefStoreLayout.commitNodes(group).stream()
                .filter(
                    node ->
                        network
                            .call(node, CommitCalls.READY, new Out(0), Duration.ofSeconds(1))
                            .handle((reply, failure) -> failure == null)
                            .join())
                .findFirst()
                .orElseThrow());
  }

  Path folder(String node) {
    return dir.resolve(node);
  }

  void open(long balance) {
    patiently(
        () ->
            store
                .fill(new KeyRange(0, ACCOUNTS), Numbers.text(balance))
                .thenApply(done -> true)
                .get());
    until(() -> rows("primary").size() >= ACCOUNTS);
  }

  void arm(Bug bug, String copy, long millis, int shard) {
    Arming arming = new Arming(orders++, bug, 1, copy, millis, shard);
    patiently(() -> control.arm(arming).thenApply(done -> true).get());
  }

  List<Strike> strikes() throws IOException {
    return Strike.read(dir.resolve("planted"));
  }

  /**
   * Tries transfers between disjoint pairs of accounts in one batch, each with a slot of its own.
   */
  Commits transfer(int count) throws Exception {
    long first = random.nextInt(ACCOUNTS);
    long[] keys = new long[3 * count];
    for (int t = 0; t < count; t++) {
      keys[3 * t] = (first + t) % ACCOUNTS;
      keys[3 * t + 1] = (first + t + ACCOUNTS / 2) % ACCOUNTS;
      keys[3 * t + 2] = SLOT + t;
    }
    LatestRows read = store.readLatest(keys).get();
    Transactions batch = new Transactions(keys.length);
    long amount = 1L + random.nextInt(5);
    for (int i = 0; i < keys.length; i++) {
      long balance = Numbers.read(read.values(), i);
      if (i % 3 < 2 && balance < 0) {
        throw new IllegalStateException("no balance in account " + keys[i]);
      }
      byte[] value =
          Numbers.text(
              i % 3 == 2
                  ? sequence++ + " 0 0 " + amount
                  : balance + (i % 3 == 0 ? -amount : amount));
      batch.write(keys[i], read, i, value, value.length);
      if (i % 3 == 2) {
        batch.end();
      }
    }
    Commits commits = store.commit(batch).get();
    for (int t = 0; t < count; t++) {
      if (commits.status(t) == Status.COMMITTED) {
        acknowledged.add(amount);
      }
    }
    return commits;
  }

  /**
   * Commits one transfer, waits until these copies show it, and gives the position in its reply.
   */
  long commit(List<String> copies) {
    long[] told = new long[1];
    until(
        () -> {
          Commits commits = transfer(1);
          told[0] = commits.version(0);
          return commits.status(0) == Status.COMMITTED;
        });
    for (String copy : copies) {
      until(() -> rows(copy).get(SLOT).startsWith(sequence - 1 + " "));
    }
    return told[0];
  }

  long commit() {
    return commit(store.copies());
  }

  long newest(String copy) {
    return patiently(() -> store.newest(copy).get());
  }

  /** A copy's rows as they are now. */
  Map<Long, String> rows(String copy) {
    return patiently(
        () -> {
          if (store.kind(copy).oldReads()) {
            return rows(copy, store.newest(copy).get());
          }
          try (Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open(copy).get()) {
            return rows(snapshot);
          }
        });
  }

  Map<Long, String> rows(String copy, long position) {
    return collect(pages -> store.scan(copy, position, KeyRange.ALL, pages));
  }

  static Map<Long, String> rows(Snapshots.Snapshot snapshot) {
    return collect(pages -> snapshot.scan(KeyRange.ALL, pages));
  }

  /** The positions of the transfers in a stretch of a copy's history. */
  List<Long> receipts(String copy, long after, long through) {
    List<Long> positions = new ArrayList<>();
    store
        .history()
        .orElseThrow()
        .changes(
            copy,
            KeyRange.table(Keys.RECEIPTS),
            after,
            through,
            page -> LongStream.of(page.versions().toArray()).forEach(positions::add))
        .join();
    return positions;
  }

  static void until(Callable<Boolean> condition) {
    await()
        .atMost(Duration.ofSeconds(60))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5))
        .ignoreExceptions()
        .until(condition);
  }

  static <T> T patiently(Callable<T> call) {
    List<T> result = new ArrayList<>();
    until(() -> result.add(call.call()));
    return result.get(0);
  }

  @Override
  public void close() throws IOException {
    sockets.close();
    store.close();
    for (AutoCloseable node : nodes.values()) {
      try {
        node.close();
      } catch (Exception e) {
        throw new IOException(e);
      }
    }
  }

  private static Map<Long, String> collect(Function<Consumer<Rows>, CompletableFuture<Void>> scan) {
    Map<Long, String> rows = new TreeMap<>();
    scan.apply(
            page -> {
              for (int i = 0; i < page.size(); i++) {
                rows.put(
                    page.keys().get(i),
                    new String(page.values().get(i), StandardCharsets.US_ASCII));
              }
            })
        .join();
    return rows;
  }
}
