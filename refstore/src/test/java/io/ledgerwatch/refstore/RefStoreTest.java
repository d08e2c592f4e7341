package io.ledgerwatch.refstore;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.wire.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The whole store, through its adapter and its gateways. */
class RefStoreTest {
  private static final int ROWS = 40;
  private static final RefStoreLayout LAYOUT = RefStoreLayout.of(2, ROWS, 3, 2, true, 16 << 20, 1);

  private final Sockets sockets = new Sockets();
  private final List<AutoCloseable> parts = new ArrayList<>();

  @AfterEach
  void stop() throws Exception {
    sockets.close();
    for (AutoCloseable part : parts) {
      part.close();
    }
  }

  @Test
  void splitsEveryKeyToExactlyOneShard() {
    for (RefStoreLayout layout : List.of(LAYOUT, RefStoreLayout.of(5, 2, 1, 0, true, 1, 1))) {
      long next = 0;
      for (KeyRange range : layout.partitions()) {
        assertThat(range.from()).isEqualTo(next);
        assertThat(layout.ranges(layout.shardOf(range.from()))).contains(range);
        assertThat(layout.ranges(layout.shardOf(range.to() - 1))).contains(range);
        next = range.to();
      }
      assertThat(next).isEqualTo(KeyRange.ALL.to());
      assertThat(
              Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(layout), RefStoreLayout.class))
          .isEqualTo(layout);
    }
  }

  @Test
  void givesEachCallerItsOwnAnswersWithOneGatewayDownAndRepliesLost(@TempDir Path dir) {
    LAYOUT.nodes().forEach(sockets::network);
    for (String node : LAYOUT.nodes()) {
      parts.add(
          RefStoreNode.start(
              LAYOUT,
              sockets.network(node),
              dir.resolve("a, ${b} %20").resolve(node),
              dir.resolve("planted")));
    }
    patiently().until(() -> Files.exists(dir.resolve("a, ${b} %20/commit-1/raft")));
    Store store = RefStore.open(LAYOUT, sockets.network("worker-1"));
    parts.add(store);
    patiently()
        .until(() -> store.fill(new KeyRange(0, ROWS), text(5)).thenApply(done -> true).get());
    patiently().until(() -> store.newest("primary").get() > 0);

    List<Commits> answers = patiently().until(() -> swapAll(store, 1), all -> true);
    for (int row = 0; row < ROWS / 2; row++) {
      Commits answer = answers.get(row);
      assertThat(answer.status(1)).as("the same writes again").isEqualTo(Status.REFUSED);
      long version = answer.version(0);
      long[] keys = pair(row);
      for (String copy : store.copies()) {
        Rows after = patiently().until(() -> store.read(copy, version, keys).get(), rows -> true);
        assertThat(after.values().get(1)).isEqualTo(text(100 + row));
        assertThat(store.read(copy, version - 1, keys).join().values().get(1)).isEqualTo(text(5));
      }
    }

    sockets.unplug("gateway-" + (1 + Math.floorMod("worker-1".hashCode(), 2)));
    RefStoreControl control = new RefStoreControl(LAYOUT, sockets.network("launcher"));
    Arming lostReplies = new Arming(0, Bug.LOST_REPLIES, 6, null);
    patiently().until(() -> control.arm(lostReplies).thenApply(done -> true).get());
    Map<Status, Integer> seen = new EnumMap<>(Status.class);
    patiently()
        .until(
            () -> {
              swapAll(store, 2).forEach(answer -> seen.merge(answer.status(0), 1, Integer::sum));
              return seen.getOrDefault(Status.UNKNOWN, 0) > 3 * ROWS
                  && seen.getOrDefault(Status.COMMITTED, 0) > 3 * ROWS;
            });
    assertThat(control.strikes().join()).as("a control is no strike").isEmpty();
  }

  /** Writes every pair of rows twice from one read, all pairs at once. */
  private static List<Commits> swapAll(Store store, int hundreds) {
    List<CompletableFuture<Commits>> answers =
        LongStream.range(0, ROWS / 2)
            .mapToObj(
                row ->
                    store
                        .readLatest(pair(row))
                        .thenCompose(read -> store.commit(twice(row, read, 100L * hundreds + row))))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static Transactions twice(long row, LatestRows read, long number) {
    Transactions batch = new Transactions(4);
    byte[] value = text(number);
    for (int copy = 0; copy < 2; copy++) {
      batch.write(pair(row)[0], read, 0, value, value.length);
      batch.write(pair(row)[1], read, 1, value, value.length);
      batch.end();
    }
    return batch;
  }

  private static long[] pair(long row) {
    return new long[] {row, ROWS - 1 - row};
  }

  private static byte[] text(long number) {
    return Long.toString(number).getBytes(US_ASCII);
  }

  private static ConditionFactory patiently() {
    return await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(20))
        .ignoreExceptions();
  }
}
