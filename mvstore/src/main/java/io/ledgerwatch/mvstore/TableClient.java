package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mvstore.LatestReader.Latest;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads copies that are sharded over the nodes of {@link TableHost}s. Its methods mean what those
 * of {@link io.ledgerwatch.api.Store} do. Thread-safe.
 */
public final class TableClient implements RowHistory, AutoCloseable {
  private final Network network;
  private final Map<String, Routes> routes = new LinkedHashMap<>();
  private final PinClient pins;
  private final LatestReader latest;

  /**
   * Makes a client, and calls nobody yet.
   *
   * @param partitions ranges that cover all keys, in order
   * @param holders for each copy, the node that holds each partition. All copies are sharded alike,
   *     and stand in for each other in this map's order.
   */
  public TableClient(
      Network network, List<KeyRange> partitions, Map<String, List<String>> holders) {
    this.network = network;
    latest = new LatestReader(network);
    holders.forEach((copy, nodes) -> routes.put(copy, new Routes(partitions, nodes)));
    pins =
        new PinClient(network, holders.values().stream().flatMap(List::stream).distinct().toList());
  }

  /** Pins that hold on every node of every copy. */
  public Pins pins() {
    return pins;
  }

  public CompletableFuture<Long> newest(String copy) {
    return with(
        copy,
        route ->
            all(route.nodes().stream()
                    .map(node -> call(node, TableCalls.NEWEST, request(0)).thenApply(In::unsigned))
                    .toList())
                .thenApply(Collections::min));
  }

  /**
   * Reads the newest rows, from another copy where this one's node does not answer. The stamp of a
   * row is the version that its node had applied.
   */
  public CompletableFuture<LatestRows> readLatest(String copy, long[] keys) {
    return with(
        copy,
        route -> {
          Routes.Split split = route.split(keys);
          BiFunction<Integer, Out, CompletableFuture<Latest>> send =
              (shard, body) -> latest.read(holders(route, shard), body);
          return ask(split, 0, send, Latest.NONE)
              .thenApply(replies -> latestRows(split.nodeOfKey(), replies));
        });
  }

  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return with(
        copy,
        route -> {
          Routes.Split split = route.split(keys);
          BiFunction<Integer, Out, CompletableFuture<Rows>> send =
              (shard, body) ->
                  call(route.nodes().get(shard), TableCalls.READ, body).thenApply(Columns::rows);
          return ask(split, version, send, new Rows(version, 0))
              .thenApply(replies -> rows(version, split.nodeOfKey(), replies));
        });
  }

  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return with(
        copy,
        route -> {
          CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
          for (Routes.Part part : route.parts(range)) {
            done = done.thenCompose(previous -> new Scan(part, version, pages).start());
          }
          return done;
        });
  }

  @Override
  public CompletableFuture<Void> changes(
      String copy, KeyRange range, long after, long through, Consumer<Changes> pages) {
    Turns turns = new Turns(pages);
    return with(
        copy,
        route ->
            all(route.parts(range).stream()
                    .map(part -> new Listing(part, through, turns).start(after))
                    .toList())
                .thenAccept(listed -> {}));
  }

  @Override
  public void close() {
    pins.close();
  }

  private <T> CompletableFuture<T> with(String copy, Function<Routes, CompletableFuture<T>> work) {
    Routes route = routes.get(copy);
    return route == null
        ? CompletableFuture.failedFuture(TableService.unavailable("there is no copy " + copy))
        : work.apply(route)
            .exceptionally(
                failure -> {
                  throw StoreException.of(failure);
                });
  }

  /** The nodes that hold a shard, starting with that of one copy. */
  private List<String> holders(Routes first, int shard) {
    List<String> nodes = new ArrayList<>(List.of(first.nodes().get(shard)));
    for (Routes route : routes.values()) {
      if (route != first) {
        nodes.add(route.nodes().get(shard));
      }
    }
    return nodes;
  }

  /** Sends each shard its keys. One that has none is not called, and {@code none} stands in. */
  private static <T> CompletableFuture<List<T>> ask(
      Routes.Split split,
      long version,
      BiFunction<Integer, Out, CompletableFuture<T>> send,
      T none) {
    List<CompletableFuture<T>> replies = new ArrayList<>();
    for (Longs keys : split.keysOfNode()) {
      if (keys.size() == 0) {
        replies.add(CompletableFuture.completedFuture(none));
      } else {
        Out body = new Out(7 * keys.size() + 32).unsigned(version);
        Columns.write(body, keys);
        replies.add(send.apply(replies.size(), body));
      }
    }
    return all(replies);
  }

  private static LatestRows latestRows(int[] nodeOfKey, List<Latest> replies) {
    LatestRows rows = new LatestRows(nodeOfKey.length);
    int[] taken = new int[replies.size()];
    for (int node : nodeOfKey) {
      Latest reply = replies.get(node);
      int i = taken[node]++;
      rows.values().add(reply.values(), i);
      rows.stamps().add(reply.stamp());
      rows.writtenAt().add(reply.writtenAt().get(i));
    }
    return rows;
  }

  /** If any node read at another version than the one asked for, the caller is shown that one. */
  private static Rows rows(long version, int[] nodeOfKey, List<Rows> replies) {
    long readAt =
        replies.stream().map(Rows::version).filter(at -> at != version).findAny().orElse(version);
    Rows rows = new Rows(readAt, nodeOfKey.length);
    int[] taken = new int[replies.size()];
    for (int node : nodeOfKey) {
      int i = taken[node]++;
      rows.keys().add(replies.get(node).keys().get(i));
      rows.values().add(replies.get(node).values(), i);
    }
    return rows;
  }

  private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }

  private static Out request(long version) {
    return new Out().unsigned(version);
  }

  private CompletableFuture<In> call(String node, Method method, Out body) {
    return TableCalls.call(network, node, method, body);
  }

  /** Asks for each page before it hands on the one before, so that node and caller overlap. */
  private final class Scan {
    private final Routes.Part part;
    private final long version;
    private final Consumer<Rows> pages;

    Scan(Routes.Part part, long version, Consumer<Rows> pages) {
      this.part = part;
      this.version = version;
      this.pages = pages;
    }

    CompletableFuture<Void> start() {
      return ask(part.range().from()).thenCompose(this::take);
    }

    private CompletableFuture<In> ask(long from) {
      KeyRange rest = new KeyRange(from, part.range().to());
      return call(part.node(), TableCalls.SCAN, TableCalls.write(request(version), rest));
    }

    private CompletableFuture<Void> take(In reply) {
      long nextKey = reply.unsigned();
      CompletableFuture<In> next = nextKey < part.range().to() ? ask(nextKey) : null;
      pages.accept(Columns.rows(reply));
      return next == null ? CompletableFuture.completedFuture(null) : next.thenCompose(this::take);
    }
  }

  /** The same for the changes to one part. */
  private final class Listing {
    private final Routes.Part part;
    private final long through;
    private final Turns turns;

    Listing(Routes.Part part, long through, Turns turns) {
      this.part = part;
      this.through = through;
      this.turns = turns;
    }

    CompletableFuture<Void> start(long after) {
      return ask(new History.Mark(after)).thenCompose(this::take);
    }

    private CompletableFuture<In> ask(History.Mark from) {
      Out body = TableCalls.write(request(through), part.range());
      return call(
          part.node(), TableCalls.CHANGES, body.unsigned(from.after()).signed(from.fillKey()));
    }

    private CompletableFuture<Void> take(In reply) {
      History.Mark mark = new History.Mark(reply.unsigned(), reply.signed());
      CompletableFuture<In> next = mark.after() < through ? ask(mark) : null;
      turns.accept(Columns.changes(reply));
      return next == null ? CompletableFuture.completedFuture(null) : next.thenCompose(this::take);
    }
  }

  /** Parts are listed at once, but their caller gets one page at a time. */
  private record Turns(Consumer<Changes> pages) {
    synchronized void accept(Changes page) {
      if (page.size() > 0) {
        pages.accept(page);
      }
    }
  }
}
