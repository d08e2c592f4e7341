package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BlockingStoreTest {
  private final MemoryStore memory = new MemoryStore();
  private final BlockingStore store = new BlockingStore(List.of(memory), memory, 1);

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void consecutiveWindowsShareOneFeedThoughTheyOutgrowItsCache() {
    Random random = new Random(1);
    for (long after = 0; after < 1_200_000; ) {
      long through = after + random.nextInt(random.nextInt(20) == 0 ? 600_000 : 3000);
      assertWindow(after, through);
      after = through;
    }
    assertThat(memory.feeds).hasValue(1);
  }

  @Test
  void anOldWindowGetsAFeedOfItsOwnAndTheNewestKeepsItsOwn() {
    assertWindow(5_000_000, 5_000_100);
    assertWindow(11, 31);
    assertWindow(20, 21);
    assertWindow(5_000_100, 5_000_200);
    assertThat(memory.feeds).hasValue(2);
  }

  @Test
  void aWindowThatTheFeedHasNotProvenIsNotYetWhateverTheMemberHasReached() {
    memory.fedThrough = 100;
    assertThat(StoreException.of(catchThrowable(() -> assertWindow(90, 101))).kind())
        .isEqualTo(StoreException.Kind.NOT_YET);
    memory.fedThrough = 102;
    assertWindow(90, 101);
  }

  @Test
  void scansCrossPagesAndGapsAndGiveEachStrayOnceAndLast() {
    long[] accounts =
        LongStream.concat(
                LongStream.range(0, 2L * Names.PAGE_ROWS + 7), LongStream.of(9_999_999_999L))
            .toArray();
    LongStream.of(accounts).mapToObj(Keys::name).forEach(memory::put);
    String stray = "account/0000000005x";
    List.of(stray, "owner", "pin/audit").forEach(memory::put);

    Longs keys = new Longs(0);
    for (KeyRange range :
        List.of(
            new KeyRange(0, 100),
            new KeyRange(100, 1L << 40),
            new KeyRange(1L << 40, KeyRange.ALL.to()))) {
      store
          .scan(
              "primary", 1, range, page -> LongStream.of(page.keys().toArray()).forEach(keys::add))
          .join();
    }
    assertThat(keys.toArray())
        .isEqualTo(
            LongStream.concat(LongStream.of(accounts), LongStream.of(Keys.parse(stray))).toArray());
    assertThat(
            store
                .read("primary", 1, new long[] {1, 2, 3, Keys.parse(stray)})
                .join()
                .values()
                .get(3))
        .isEqualTo(stray.getBytes(UTF_8));
  }

  @Test
  void readsOfAShardThatIsDownHoldUpNoOthers() {
    memory.silent = List.of(Keys.name(1));
    try (BlockingStore wide = new BlockingStore(List.of(memory), memory, 32)) {
      for (int i = 0; i < 16; i++) {
        var unused = wide.readLatest(new long[] {1});
      }

      assertThat(wide.readLatest(new long[] {2}))
          .as("a row of a shard that is up")
          .succeedsWithin(Duration.ofSeconds(2));
    } finally {
      memory.answering.countDown();
    }
  }

  @Test
  void onlyATransactionThatWasNeverSentIsRefused() {
    Transactions batch = new Transactions(2);
    batch.end();
    batch.end();
    CompletableFuture<Commits> answers = store.commit(batch);
    await().until(() -> memory.sent.get() == 1);
    store.close();
    memory.answering.countDown();

    assertThat(answers.join().status(0)).isEqualTo(Commits.Status.UNKNOWN);
    assertThat(answers.join().status(1)).isEqualTo(Commits.Status.REFUSED);
    assertThat(memory.sent).hasValue(1);
  }

  private void assertWindow(long after, long through) {
    Longs versions = new Longs(0);
    store
        .history()
        .orElseThrow()
        .changes(
            "primary",
            KeyRange.ALL,
            after,
            through,
            page -> LongStream.of(page.versions().toArray()).forEach(versions::add))
        .join();
    assertThat(versions.toArray())
        .isEqualTo(
            LongStream.rangeClosed(after + 1, through)
                .filter(version -> version % 2 == 0)
                .toArray());
  }
}
