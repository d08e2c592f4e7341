package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * This process's connections to the shards: those that the run began with, and each that has since
 * been added and given rows. Its lists only grow. Thread-safe.
 */
final class KnownShards implements Chunks.Shards, AutoCloseable {
  /**
   * The changes that were read from the first shards are remembered in one such part of the heap.
   */
  private static final int HEAP_PARTS = 16;

  private final StoreSettings settings;
  private final UnaryOperator<ShardLayout.Shard> withHidden;
  private final List<ShardLayout.Shard> shards = new CopyOnWriteArrayList<>();
  private final List<String> names = new CopyOnWriteArrayList<>();
  private final List<List<ShardMember>> copies;
  private final List<Client> clients = new ArrayList<>();
  private boolean closed;

  KnownShards(StoreSettings settings, UnaryOperator<ShardLayout.Shard> withHidden) {
    this.withHidden = withHidden;
    this.settings = settings;
    copies =
        Stream.<List<ShardMember>>generate(CopyOnWriteArrayList::new)
            .limit(settings.layout().copies())
            .toList();
    settings.layout().shards().forEach(this::connect);
  }

  List<String> names() {
    return names;
  }

  /** For each copy, its member of every shard. */
  List<List<ShardMember>> copies() {
    return copies;
  }

  @Override
  public int atStart() {
    return settings.layout().shards().size();
  }

  @Override
  public int indexOf(ShardLayout.Shard shard) {
    return find(shard).orElseGet(() -> add(shard));
  }

  /** Another shard may take the name of one that was removed, but has other members. */
  @Override
  public boolean is(int index, ShardLayout.Shard shard) {
    return index < shards.size()
        && shards.get(index).name().equals(shard.name())
        && !Collections.disjoint(shards.get(index).audited(), shard.members());
  }

  /**
   * Any member can tell, and the one that was last seen furthest ahead is the likeliest to be up.
   */
  @Override
  public long keptRowsThrough(int index, long since) {
    return copies.stream()
        .map(copy -> copy.get(index))
        .max(Comparator.comparingLong(ShardMember::reached))
        .orElseThrow()
        .keptRowsThrough(since);
  }

  @Override
  public synchronized void close() {
    closed = true;
    clients.forEach(Client::close);
  }

  private OptionalInt find(ShardLayout.Shard shard) {
    return IntStream.range(0, shards.size()).filter(index -> is(index, shard)).findFirst();
  }

  private synchronized int add(ShardLayout.Shard listed) {
    if (closed) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "the store was closed");
    }
    if (find(listed).isEmpty()) {
      ShardLayout.Shard shard = withHidden.apply(listed);
      if (shard.audited().size() > copies.size()) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE,
            "the shard %s was added with %d members, and the run has only %d copies to read them in"
                .formatted(shard.name(), shard.audited().size(), copies.size()));
      }
      connect(shard);
    }
    return find(listed).orElseThrow();
  }

  private void connect(ShardLayout.Shard shard) {
    SeenChanges seen = new SeenChanges(Runtime.getRuntime().maxMemory() / HEAP_PARTS / atStart());
    for (int copy = 0; copy < copies.size(); copy++) {
      Client client = Client.toMembers(settings.at(List.of(shard.in(copy))), Client.QUICK).get(0);
      clients.add(client);
      copies.get(copy).add(new ShardMember(client, seen));
    }
    names.add(shard.name());
    shards.add(shard); // Last, as other threads take this to mean that it is ready.
  }
}
