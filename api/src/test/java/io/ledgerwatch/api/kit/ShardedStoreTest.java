package io.ledgerwatch.api.kit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two shards. Each row's value is the number of the shard that holds it. */
class ShardedStoreTest {
  private static final int ROWS = 12_000;

  /** The second shard gets every third row at this version. The first keeps them all. */
  private static final long MOVED_AT = 50;

  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final Shard first = new Shard(0, 1, List.of(3L, 8L, 9L));
  private final Shard second = new Shard(1, 3, List.of(3L, 5L));
  private final CompletableFuture<Boolean> keptUp = new CompletableFuture<>();
  private int failingTick;

  private final Ownership moved =
      new Ownership() {
        @Override
        public ToIntFunction<String> certain(long version) {
          return name -> version >= MOVED_AT && Keys.parse(name) % 3 == 0 ? 1 : 0;
        }

        @Override
        public void keepUp() {
          keptUp.complete(true);
          throw new StoreException(StoreException.Kind.UNAVAILABLE, "no config server answers");
        }
      };
  private final ShardedStore store =
      new ShardedStore(
          List.of("a", "b"), List.of(List.of(first, second)), moved, new Router(), this::tick, 1);

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aRowIsReadFromItsOwnerAtThatVersionThoughTheMoveWasNotHeardOf() {
    for (long version : List.of(MOVED_AT - 1, MOVED_AT)) {
      List<String> read = new ArrayList<>();
      store
          .scan(
              "primary",
              version,
              KeyRange.table(Keys.ACCOUNTS),
              page -> {
                for (int i = 0; i < page.size(); i++) {
                  read.add(page.keys().get(i) + Arrays.toString(page.values().get(i)));
                }
              })
          .join();
      int owner = version == MOVED_AT ? 1 : 0;
      assertThat(read)
          .isEqualTo(
              IntStream.range(0, ROWS)
                  .mapToObj(key -> key + "[" + (key % 3 == 0 ? owner : 0) + "]")
                  .toList());
      assertThat(store.read("primary", version, new long[] {3}).join().values().get(0))
          .containsExactly(owner);
    }
    assertThat(store.owner(3, MOVED_AT).join()).isEqualTo("b");
  }

  @Test
  void alsoIfTheNewOwnerHasNoneOfTheRowsThatAreRead() {
    Shard withoutTheRow = new Shard(1, 2, List.of());
    List<NamedRow> rows =
        new ShardedMember(List.of(first, withoutTheRow), moved)
            .get(MOVED_AT, List.of(Keys.name(3)));

    assertThat(rows.stream().map(NamedRow::value).findAny().orElse(null))
        .as("the row that its owner lacks")
        .isNull();
  }

  @Test
  void aHistoryFollowsTheRowsFromAShardThatIsRemovedToOneThatIsAdded() throws InterruptedException {
    List<Shard> shards = new CopyOnWriteArrayList<>(List.of(first));
    Ownership replaced =
        new Ownership() {
          @Override
          public ToIntFunction<String> certain(long version) {
            return name -> version < 5 ? 0 : 1;
          }

          @Override
          public IntPredicate holders(long version) {
            if (version >= 5 && shards.size() == 1) {
              shards.add(new Shard(1, 1, List.of(5L, 7L)));
            }
            return shard -> shard == certain(version).applyAsInt("");
          }

          @Override
          public long sameHoldersThrough(long version, long limit) {
            return version < 5 ? Math.min(4, limit) : limit;
          }
        };
    Changes changes = new Changes(0);
    List<Long> whole = new ArrayList<>();
    try (Feed feed = new ShardedMember(shards, replaced).feed(0, Feed.Purpose.HISTORY)) {
      for (int i = 0; i < 4; i++) {
        whole.add(feed.next(changes));
      }
    }

    assertThat(whole).containsExactly(3L, 4L, 5L, 7L);
    assertThat(changes.versions().toArray()).containsExactly(3, 5, 7);
    assertThat(changes.keys().toArray()).as("their shards").containsExactly(0, 1, 1);
  }

  @Test
  void movesAreNotedWhileACopyIsWatchedAndNoAnswerDependsOnThat() {
    assertThat(store.newest("primary").join()).isEqualTo(99);
    assertThat(keptUp).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void aVersionIsListedOnlyOnceEveryShardHasPassedIt() throws InterruptedException {
    Changes changes = new Changes(0);
    try (Feed feed = new MergedFeed(List.of(first, second), 0, Feed.Purpose.HISTORY)) {
      assertThat(feed.next(changes)).isZero();
      assertThat(changes.size()).isZero();
      for (int i = 0; i < 9; i++) {
        feed.next(changes);
      }
      assertThat(feed.next(changes)).isEqualTo(5);
    }
    assertThat(changes.versions().toArray()).containsExactly(3, 3, 5);
  }

  @Test
  void aHeartbeatIsAcknowledgedOnlyIfEveryShardTookAWriteBeforeAndAfterIt() {
    assertThat(commit(7)).isEqualTo(Commits.Status.COMMITTED);
    assertThat(commit(Keys.of(Keys.MARKERS, 0))).isEqualTo(Commits.Status.COMMITTED);
    assertThat(calls).containsExactly("commit", "tick", "commit", "tick");
    failingTick = calls.size() + 3;
    assertThat(commit(Keys.of(Keys.MARKERS, 0))).isEqualTo(Commits.Status.UNKNOWN);
  }

  private Commits.Status commit(long key) {
    Transactions batch = new Transactions(1);
    batch.write(key, store.readLatest(new long[] {key}).join(), 0, new byte[1], 1);
    batch.end();
    return store.commit(batch).join().status(0);
  }

  private void tick() {
    calls.add("tick");
    if (calls.size() == failingTick) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "a shard is down");
    }
  }

  private final class Router implements Writer {
    @Override
    public int maxNames() {
      return 10;
    }

    @Override
    public void readLatest(List<String> names, LatestRows into) {
      names.forEach(name -> into.add(null, 0, 0));
    }

    @Override
    public void commit(Transactions batch, int transaction, Commits into) {
      calls.add("commit");
      into.set(transaction, Commits.Status.COMMITTED, 1);
    }

    @Override
    public void fill(List<String> names, byte[] value) {}

    @Override
    public void close() {}
  }

  /** It holds each {@code step}th row, and its feed gives one of its versions at a time. */
  private record Shard(int number, int step, List<Long> versions) implements ShardReplica {
    @Override
    public long newest() {
      return 99;
    }

    @Override
    public List<NamedRow> get(long version, List<String> names) {
      return rows().filter(row -> names.contains(row.name())).toList();
    }

    @Override
    public List<NamedRow> page(long version, String from, @Nullable String to, int limit) {
      return rows()
          .filter(
              row ->
                  row.name().compareTo(from) >= 0 && (to == null || row.name().compareTo(to) < 0))
          .limit(limit)
          .toList();
    }

    private Stream<NamedRow> rows() {
      return IntStream.range(0, ROWS / step)
          .mapToObj(i -> new NamedRow(Keys.name((long) i * step), new byte[] {(byte) number}));
    }

    @Override
    public Feed feed(long after, Feed.Purpose purpose) {
      Iterator<Long> rest = versions.iterator();
      return new Feed() {
        private long complete = after;

        @Override
        public long next(Changes into) {
          if (rest.hasNext()) {
            complete = rest.next();
            into.add(complete, number, null, null);
          }
          return complete;
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public long lastEntry(long version) {
      return version;
    }

    @Override
    public long decidedAt(long version) {
      return version;
    }

    @Override
    public Changes applied(long after, long through) {
      return new Changes(0);
    }
  }
}
