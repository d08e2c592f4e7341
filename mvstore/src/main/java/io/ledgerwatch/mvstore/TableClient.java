package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.mvstore.LatestReader.Latest;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Reads copies that are sharded over the nodes of {@link TableHost}s. Its methods mean what those
 * of {@link io.ledgerwatch.api.Store} do. Thread-safe.
 */
public final class TableClient implements RowHistory, AutoCloseable {
  private final Network network;
  private final Map<String, Routes> routes = new LinkedHashMap<>();
  private final Map<String, Integer> copyOfNode = new HashMap<>();
  private final PinClient pins;
  private final LatestReader latest;
  private final EqualPages equalPages = new EqualPages();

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
    holders.forEach(
        (copy, nodes) -> {
          nodes.forEach(node -> copyOfNode.put(node, routes.size()));
          routes.put(copy, new Routes(partitions, nodes));
        });
    pins =
        new PinClient(network, holders.values().stream().flatMap(List::stream).distinct().toList());
  }

  /** Pins that hold on every node of every copy. */
  public Pins pins() {
    return pins;
  }

  public CompletableFuture<Long> newest(String copy) {
    return newest(copy, 0, new Branch());
  }

  /** The same, once the copy has this version of its tables. */
  public CompletableFuture<Long> newest(String copy, long atLeast, Branch branch) {
    return with(copy, route -> newestOn(route.nodes().stream(), atLeast, branch));
  }

  public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
    return with(
        copy,
        route ->
            newestOn(
                partitions.stream()
                    .flatMap(one -> route.parts(one).stream())
                    .map(Routes.Part::node),
                0,
                new Branch()));
  }

  private CompletableFuture<Long> newestOn(Stream<String> nodes, long atLeast, Branch branch) {
    Function<String, CompletableFuture<Long>> ask =
        node ->
            branch
                .call(network, node, TableCalls.NEWEST, new Out().unsigned(atLeast))
                .thenApply(reply -> TableCalls.newest(node, reply, atLeast));
    return all(nodes.distinct().map(ask).toList()).thenApply(Collections::min);
  }

  /** A copy's tokens change when those of any of its nodes do. */
  public CompletableFuture<CopyState> state(String copy) {
    Function<String, CompletableFuture<In>> ask =
        node -> TableCalls.call(network, node, TableCalls.STATE, new Out().unsigned(0));
    return with(
        copy,
        route ->
            all(route.nodes().stream().distinct().map(ask).toList()).thenApply(TableCalls::state));
  }

  /**
   * Reads the newest rows, from another copy where this one's node does not answer or lacks the
   * version {@code atLeast}. The stamp of a row is the version that its node had applied.
   */
  public CompletableFuture<LatestRows> readLatest(String copy, long atLeast, long[] keys) {
    return with(
        copy,
        route -> {
          Routes.Split split = route.split(keys);
          BiFunction<Integer, Out, CompletableFuture<Latest>> send =
              (shard, body) -> latest.read(holders(route, shard), body);
          return ask(split, atLeast, send, Latest.NONE)
              .thenApply(replies -> latestRows(split.nodeOfKey(), replies));
        });
  }

  public CompletableFuture<LatestRows> readLatest(String copy, long[] keys) {
    return readLatest(copy, 0, keys);
  }

  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return read(copy, version, keys, new Branch());
  }

  public CompletableFuture<Rows> read(String copy, long version, long[] keys, Branch branch) {
    return with(
        copy,
        route -> {
          Routes.Split split = route.split(keys);
          BiFunction<Integer, Out, CompletableFuture<Rows>> send =
              (shard, body) ->
                  branch
                      .call(network, route.nodes().get(shard), TableCalls.READ, body)
                      .thenApply(
                          reply ->
                              new Rows(
                                  reply.unsigned(),
                                  split.keysOfNode().get(shard),
                                  Columns.values(reply)));
          return ask(split, version, send, new Rows(version, 0))
              .thenApply(replies -> rows(version, split.nodeOfKey(), replies));
        });
  }

  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return scan(copy, version, range, pages, new Branch());
  }

  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages, Branch branch) {
    Paging paging = new Paging(network, branch, version, equalPages);
    return with(
        copy,
        route -> {
          CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
          for (Routes.Part part : route.parts(range)) {
            done = done.thenCompose(previous -> paging.scan(part, pages));
          }
          return done;
        });
  }

  @Override
  public CompletableFuture<Void> changes(
      String copy, KeyRange range, long after, long through, Consumer<Changes> pages) {
    return changes(copy, range, after, through, pages, new Branch());
  }

  public CompletableFuture<Void> changes(
      String copy,
      KeyRange range,
      long after,
      long through,
      Consumer<Changes> pages,
      Branch branch) {
    Paging paging = new Paging(network, branch, through, equalPages);
    return with(
        copy,
        route ->
            all(route.parts(range).stream()
                    .map(part -> paging.changes(part, after, pages))
                    .toList())
                .thenAccept(listed -> {}));
  }

  /** Each node sums its own rows. */
  public CompletableFuture<RowSum> sum(String copy, long version, KeyRange range, Branch branch) {
    Paging paging = new Paging(network, branch, version, equalPages);
    return with(
        copy,
        route ->
            all(route.parts(range).stream()
                    .map(part -> paging.sum(part.node(), part.range()))
                    .toList())
                .thenApply(parts -> parts.stream().reduce(RowSum.ZERO, RowSum::plus)));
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
        Out body = new Out(4 * keys.size() + 256).unsigned(version);
        Columns.write(body, keys);
        replies.add(send.apply(replies.size(), body));
      }
    }
    return all(replies);
  }

  private LatestRows latestRows(int[] nodeOfKey, List<Latest> replies) {
    int size = nodeOfKey.length;
    int bytes = replies.stream().mapToInt(reply -> reply.values().byteCount()).sum();
    Values values = new Values(size, bytes);
    Longs writtenAt = new Longs(size);
    Latest[] ofNode = replies.toArray(Latest[]::new);
    int[] taken = new int[ofNode.length];
    for (int node : nodeOfKey) {
      int i = taken[node]++;
      values.add(ofNode[node].values(), i);
      writtenAt.add(ofNode[node].writtenAt().get(i));
    }
    return new LatestRows(
        values,
        forEachKey(nodeOfKey, replies, Latest::stamp),
        writtenAt,
        forEachKey(nodeOfKey, replies, reply -> copyOfNode.getOrDefault(reply.node(), 0)),
        forEachKey(nodeOfKey, replies, Latest::position));
  }

  private static Longs forEachKey(
      int[] nodeOfKey, List<Latest> replies, ToLongFunction<Latest> number) {
    long[] ofNode = replies.stream().mapToLong(number).toArray();
    Longs column = new Longs(nodeOfKey.length);
    column.extend(nodeOfKey.length);
    long[] numbers = column.array();
    for (int i = 0; i < nodeOfKey.length; i++) {
      numbers[i] = ofNode[nodeOfKey[i]];
    }
    return column;
  }

  /** If any node read at another version than the one asked for, the caller is shown that one. */
  private static Rows rows(long version, int[] nodeOfKey, List<Rows> replies) {
    long readAt =
        replies.stream().map(Rows::version).filter(at -> at != version).findAny().orElse(version);
    for (Rows reply : replies) {
      if (reply.size() == nodeOfKey.length) {
        return reply;
      }
    }
    int bytes = replies.stream().mapToInt(reply -> reply.values().byteCount()).sum();
    Rows rows = new Rows(readAt, new Longs(nodeOfKey.length), new Values(nodeOfKey.length, bytes));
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
}
