package io.ledgerwatch.api;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The servers behind a sharded store's routers, each as {@code host:port}. Whoever asks the same
 * cluster must get them in the same order.
 *
 * @param config the servers that record which shard has which rows
 */
public record ShardLayout(List<Shard> shards, List<String> config) {
  /** That of a store whose endpoints are its members. */
  public static final ShardLayout NONE = new ShardLayout(List.of(), List.of());

  /**
   * Members that replicate the same rows, under the name that the store has for them.
   *
   * @param hidden further members, of which the routers do not know. They are audited, and no fault
   *     targets them
   */
  public record Shard(String name, List<String> members, List<String> hidden) {
    public Shard(String name, List<String> members) {
      this(name, members, List.of());
    }

    /** The members, and then the hidden ones. */
    public List<String> audited() {
      return Stream.concat(members.stream(), hidden.stream()).toList();
    }

    /** Its member in a copy. Those of a small shard serve in several. */
    public String in(int copy) {
      return audited().get(copy % audited().size());
    }
  }

  public boolean sharded() {
    return !shards.isEmpty();
  }

  public List<String> names() {
    return shards.stream().map(Shard::name).toList();
  }

  /**
   * How the shards have changed, given the members that each has now. A shard is known by its
   * members, as another may take its name. It stays the same while it keeps one of them.
   */
  public Optional<String> changeTo(List<List<String>> now) {
    List<String> members = now.stream().flatMap(List::stream).toList();
    for (Shard shard : shards) {
      if (Collections.disjoint(shard.members, members)) {
        return Optional.of("the shard " + shard.name + " was removed or replaced during the run");
      }
    }
    return now.size() == shards.size()
        ? Optional.empty()
        : Optional.of("a shard was added during the run");
  }

  /** These shards, and after them each of {@code now} that has none of their members. */
  public ShardLayout withAdded(List<Shard> now) {
    List<String> known = shards.stream().flatMap(shard -> shard.members.stream()).toList();
    Stream<Shard> added = now.stream().filter(shard -> Collections.disjoint(shard.members, known));
    return new ShardLayout(Stream.concat(shards.stream(), added).toList(), config);
  }

  /** A copy is one member of each shard, and every member is in a copy. */
  public int copies() {
    return shards.stream().mapToInt(shard -> shard.audited().size()).max().orElse(0);
  }

  /** The members of a copy, by shard. */
  public List<String> copy(int index) {
    return shards.stream().map(shard -> shard.in(index)).toList();
  }
}
