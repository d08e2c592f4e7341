package io.ledgerwatch.harness.sim.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * A sharded store that keeps no rows, so that it can commit at a fleet's rate. Each position writes
 * two accounts and a receipt on every shard, always with the same values. Every row that a node
 * takes in costs time on that node's core.
 */
public final class StreamingStore {
  private static final byte[] BALANCE = "5".getBytes(US_ASCII);
  private static final byte[] RECEIPT = "0 2 1 1".getBytes(US_ASCII);
  private static final int SLOTS = 1 << 16;

  private final int shards;
  private final long width;
  private final long nanosPerRow;
  private final NavigableMap<Long, Heartbeat> heartbeats =
      new TreeMap<>(Map.of(0L, Heartbeat.NONE));
  private long newest = 1;

  public StreamingStore(Bank bank, int shards, long nanosPerRow) {
    this.shards = shards;
    this.nanosPerRow = nanosPerRow;
    width = bank.accounts() / shards;
  }

  /** The transfers that each shard has had. */
  public long newest() {
    return newest;
  }

  public void commit(long onEachShard) {
    newest += onEachShard;
  }

  public void commitAHeartbeat() {
    heartbeats.put(++newest, heartbeats.lastEntry().getValue().next(0, 1));
  }

  /** It answers only what readers of single rows ask. */
  public Store connect(SimNode node, Cores core) {
    return new Connection(node, core);
  }

  private Changes changes(KeyRange range, long after, long through) {
    Changes page = new Changes(16);
    if (range.contains(Heartbeat.KEY)) {
      heartbeats
          .subMap(after, false, through, true)
          .forEach((at, beat) -> page.add(at, Heartbeat.KEY, heartbeatAt(at - 1), heartbeatAt(at)));
    } else if (Keys.table(range.from()) == Keys.RECEIPTS) {
      for (long at = after + 1; at <= through; at++) {
        page.add(at, range.from() + at % SLOTS, RECEIPT, RECEIPT);
      }
    } else {
      long first = range.from() / width * width;
      for (long leg = 2 * after + 2; leg < 2 * through + 2; leg++) {
        long key = first + leg * 7919 % width;
        if (range.contains(key)) {
          page.add(leg / 2, key, BALANCE, BALANCE);
        }
      }
    }
    return page;
  }

  private Rows rows(long position, long[] keys) {
    Rows rows = new Rows(position, keys.length);
    for (long key : keys) {
      byte[] ofATransfer = Keys.table(key) == Keys.RECEIPTS ? RECEIPT : BALANCE;
      rows.add(key, key == Heartbeat.KEY ? heartbeatAt(position) : ofATransfer);
    }
    return rows;
  }

  private byte[] heartbeatAt(long position) {
    return heartbeats.floorEntry(position).getValue().bytes();
  }

  private final class Connection extends ForwardingStore {
    private final SimNode node;
    private final Cores core;

    Connection(SimNode node, Cores core) {
      super(null);
      this.node = node;
      this.core = core;
    }

    @Override
    public List<String> copies() {
      return List.of("primary", "replica-1");
    }

    @Override
    public CopyKind kind(String copy) {
      return CopyKind.MEMBER;
    }

    @Override
    public List<KeyRange> partitions() {
      List<KeyRange> all = new ArrayList<>();
      for (int shard = 0; shard < shards; shard++) {
        all.add(new KeyRange(shard * width, (shard + 1) * width));
      }
      for (int shard = 0; shard < shards; shard++) {
        all.add(Streams.slotKeys(Streams.id(shard, 1)));
      }
      all.add(KeyRange.table(Keys.MARKERS));
      return all;
    }

    @Override
    public CompletableFuture<CopyState> state(String copy) {
      return ask(() -> new CopyState("first", "1", "", 0), state -> 0);
    }

    @Override
    public CompletableFuture<Long> newest(String copy) {
      return ask(() -> newest, position -> 0);
    }

    @Override
    public CompletableFuture<Rows> read(String copy, long position, long[] keys) {
      return ask(() -> rows(position, keys), Rows::size);
    }

    @Override
    public Optional<RowHistory> history() {
      return Optional.of(
          (copy, range, after, through, pages) ->
              ask(() -> changes(range, after, through), Changes::size).thenAccept(pages));
    }

    private <T> CompletableFuture<T> ask(Supplier<T> work, ToIntFunction<T> rows) {
      return node.askStore(() -> completedFuture(work.get()))
          .thenCompose(
              answer ->
                  core.spend(nanosPerRow * rows.applyAsInt(answer))
                      .thenApplyAsync(paid -> answer, node));
    }
  }
}
