package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The follower whose rows a {@link ReaderNode} holds. */
public final class ReaderCopy implements Store {
  private static final String COPY = "primary";

  private final Network network;
  private final String node;
  private final TableClient table;

  public ReaderCopy(Network network, String node) {
    this.network = network;
    this.node = node;
    table = new TableClient(network, List.of(KeyRange.ALL), Map.of(COPY, List.of(node)));
  }

  @Override
  public List<String> copies() {
    return List.of(COPY);
  }

  @Override
  public CopyKind kind(String copy) {
    return new CopyKind(CopyKind.History.OWN, true, true, true);
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return table.newest(copy);
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return table.state(copy);
  }

  @Override
  public CompletableFuture<Mishaps> mishaps(String copy, long after) {
    return trouble().thenApply(told -> new Mishaps(told.halt, null));
  }

  /** All else that the log has left out shows in its history. */
  @Override
  public Optional<Drops> drops(String copy) {
    return Optional.of(
        new Drops() {
          @Override
          public CompletableFuture<Long> count() {
            return trouble().thenApply(Told::count);
          }

          @Override
          public boolean countsMarkers() {
            return true;
          }

          @Override
          public CompletableFuture<Optional<String>> blindSpot() {
            return trouble()
                .thenApply(told -> Optional.of(told.unjudged).filter(words -> !words.isEmpty()));
          }
        });
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return table.read(copy, version, keys);
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return table.scan(copy, version, range, pages);
  }

  @Override
  public Optional<RowHistory> history() {
    return Optional.of(table);
  }

  @Override
  public Optional<Pins> pins() {
    return Optional.of(table.pins());
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return onlyRead();
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return onlyRead();
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return onlyRead();
  }

  @Override
  public void close() {
    table.close();
  }

  private record Told(String halt, String unjudged, long lostMarkers, String waiting) {
    /** A count vouches for all that the follower has gone past. */
    long count() {
      if (lostMarkers == 0 && !waiting.isEmpty()) {
        throw new StoreException(StoreException.Kind.NOT_YET, waiting);
      }
      return lostMarkers;
    }
  }

  private CompletableFuture<Told> trouble() {
    return TableCalls.call(network, node, ReaderNode.TROUBLE, new Out())
        .thenApply(in -> new Told(in.text(), in.text(), in.unsigned(), in.text()));
  }

  private static <T> CompletableFuture<T> onlyRead() {
    return CompletableFuture.failedFuture(TableService.unavailable("a follower is only read"));
  }
}
