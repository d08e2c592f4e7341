package io.ledgerwatch.mvstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FollowerNodeTest {
  private static final long START = 7L << 32;

  @TempDir Path dir;
  private final Map<Method, Network.Handler> handlers = new ConcurrentHashMap<>();
  private final BlockingQueue<Stream> streams = new LinkedBlockingQueue<>();
  private final List<Long> scannedAt = new CopyOnWriteArrayList<>();
  private final Store source = new Source();
  private final Store store =
      new StoreWithFollower(source, new DirectNetwork(handlers), "follower-1");
  private final AtomicLong misread = new AtomicLong();
  private FollowerNode node;
  private Stream stream;
  private volatile long newest = START;

  private record Stream(long after, ChangeStream.Listener listener, CompletableFuture<Void> end) {
    void deliver(long version, long key, String value, long completeThrough) {
      Changes changes = new Changes(1);
      changes.add(version, key, null, value.getBytes(StandardCharsets.US_ASCII));
      listener.accept(changes, completeThrough);
    }
  }

  @BeforeEach
  void start() throws InterruptedException {
    handlers.clear();
    node = FollowerNode.start(source, new DirectNetwork(handlers), dir);
    stream = streams.take();
  }

  @AfterEach
  void stop() {
    node.close();
    store.close();
  }

  @Test
  void startsFromAScanAndKeepsItsOwnBeforeImages() {
    stream.deliver(START + 5, 1, "90", START + 5);
    stream.deliver(START + 9, 1, "80", START + 9);
    stream.deliver(START + 5, 1, "90", START + 9);
    stream.deliver(START + 12, 2, "new", START + 20);

    assertThat(store.copies()).containsExactly("primary", "follower");
    assertThat(stream.after).isEqualTo(START);
    assertThat(history(START, START + 20)).containsExactly("100>90", "90>80", "null>new");
    assertThat(store.read("follower", START + 7, new long[] {1}).join().values().get(0))
        .asString()
        .isEqualTo("90");
  }

  @Test
  void discardsAScanThatWasReadAtAnotherPosition() throws InterruptedException {
    misread.set(3);
    newest = START + 20;
    stream.end.completeExceptionally(new StoreException(StoreException.Kind.COLLECTED, "gone"));

    assertThat(streams.take().after).isEqualTo(START + 20);
    assertThat(scannedAt).containsExactly(START, START + 20, START + 20);
  }

  @Test
  void dropsAHalfDeliveredVersionWhenTheStreamBreaks() throws InterruptedException {
    stream.deliver(START + 1, 1, "90", START + 1);
    stream.deliver(START + 2, 1, "80", START + 1);
    stream.end.completeExceptionally(new StoreException(StoreException.Kind.UNAVAILABLE, "gone"));
    Stream resumed = streams.take();
    assertThat(resumed.after).isEqualTo(START + 1);
    assertThat(store.newest("follower").join()).isEqualTo(START + 1);
    resumed.deliver(START + 2, 1, "80", START + 2);

    assertThat(history(START, START + 2)).containsExactly("100>90", "90>80");
  }

  @Test
  void restartsFromItsCheckpointWithoutAScan() throws InterruptedException {
    await().until(() -> Files.exists(dir.resolve("checkpoint")));
    CopyState before = store.state("follower").join();
    node.close();
    start();
    stream.deliver(START + 1, 1, "90", START + 1);

    CopyState after = store.state("follower").join();
    assertThat(after.history()).isEqualTo(before.history());
    assertThat(after.historyBegan()).isEqualTo(START);
    assertThat(after.life()).isNotEqualTo(before.life());
    assertThat(scannedAt).containsExactly(START);
    assertThat(history(START, START + 1)).containsExactly("100>90");
  }

  @Test
  void copiesThePrimaryAtThePinWhenTheStreamIsCollected() throws InterruptedException {
    CopyState before = store.state("follower").join();
    newest = START + 80;
    store.pins().orElseThrow().pin("audit", START + 50, Duration.ofMinutes(1)).join();
    stream.end.completeExceptionally(new StoreException(StoreException.Kind.COLLECTED, "gone"));

    assertThat(streams.take().after).isEqualTo(START + 50);
    assertThat(scannedAt).containsExactly(START, START + 50);
    CopyState after = store.state("follower").join();
    assertThat(after.history()).isNotEqualTo(before.history());
    assertThat(after.historyStart()).isEqualTo(after.historyBegan()).isEqualTo(START + 50);
    assertThat(after.life()).isEqualTo(before.life());
  }

  @Test
  void keepsItsHistoryWhileTheStoreIsBelowIt() throws InterruptedException {
    stream.deliver(START + 9, 1, "90", START + 9);
    assertThat(history(START, START + 9)).containsExactly("100>90");
    stream.end.completeExceptionally(new StoreException(StoreException.Kind.COLLECTED, "gone"));

    assertThat(streams.take().after).isEqualTo(START + 9);
    assertThat(history(START, START + 9)).containsExactly("100>90");
  }

  @Test
  void startsBelowAPinThatTheStoreNoLongerReaches() throws InterruptedException {
    newest = START + 20;
    store.pins().orElseThrow().pin("audit", START + 50, Duration.ofMinutes(1)).join();
    stream.end.completeExceptionally(new StoreException(StoreException.Kind.COLLECTED, "gone"));

    assertThat(streams.take().after).isEqualTo(START + 20);
  }

  @Test
  void aSilentFollowerDoesNotHoldUpTheStoresOwnPin() {
    handlers.replaceAll((method, handler) -> (caller, body) -> new CompletableFuture<>());
    Store pinning =
        new ForwardingStore(source) {
          @Override
          public Optional<Pins> pins() {
            return Optional.of(
                new Pins() {
                  @Override
                  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
                    return CompletableFuture.completedFuture(0.25);
                  }

                  @Override
                  public CompletableFuture<Void> unpin(String name) {
                    return CompletableFuture.completedFuture(null);
                  }
                });
          }
        };

    try (Store both = new StoreWithFollower(pinning, new DirectNetwork(handlers), "follower-1")) {
      Pins pins = both.pins().orElseThrow();
      assertThat(pins.pin("audit", START, Duration.ofMinutes(1)).join()).isEqualTo(0.25);
      assertThat(pins.unpin("audit")).isCompleted();
    }
  }

  private List<String> history(long after, long through) {
    await().until(() -> store.newest("follower").join() >= through);
    List<String> steps = new ArrayList<>();
    Consumer<Changes> pages =
        page -> {
          for (int i = 0; i < page.size(); i++) {
            steps.add(TableTest.text(page.before(), i) + ">" + TableTest.text(page.after(), i));
          }
        };
    store.history().orElseThrow().changes("follower", KeyRange.ALL, after, through, pages).join();
    return steps;
  }

  /** A store with one row, whose stream the test drives. */
  private final class Source extends ForwardingStore {
    Source() {
      super(null);
    }

    @Override
    public List<String> copies() {
      return List.of("primary");
    }

    @Override
    public CompletableFuture<Long> newest(String copy) {
      return CompletableFuture.completedFuture(newest);
    }

    @Override
    public CompletableFuture<Void> scan(
        String copy, long version, KeyRange range, Consumer<Rows> pages) {
      scannedAt.add(version);
      Rows rows = new Rows(version + misread.getAndSet(0), 1);
      rows.add(1, "100".getBytes(StandardCharsets.US_ASCII));
      return CompletableFuture.runAsync(() -> pages.accept(rows));
    }

    @Override
    public Optional<RowHistory> history() {
      return Optional.of((copy, range, after, through, pages) -> new CompletableFuture<>());
    }

    @Override
    public Optional<Pins> pins() {
      return Optional.empty();
    }

    @Override
    public Optional<ChangeStream> changeStream() {
      return Optional.of(
          (after, listener) -> {
            Stream opened = new Stream(after, listener, new CompletableFuture<>());
            streams.add(opened);
            return opened.end;
          });
    }

    @Override
    public void close() {}
  }
}
