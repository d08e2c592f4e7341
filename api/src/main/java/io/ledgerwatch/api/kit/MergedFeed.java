package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The shards' feeds as one. A version is whole once every shard has passed it. */
final class MergedFeed implements Feed {
  private final List<Feed> feeds = new ArrayList<>();
  private final long[] complete;
  private final NavigableMap<Long, Changes> held = new TreeMap<>();
  private boolean shardMoved;

  MergedFeed(List<? extends Member> shards, long after, Purpose purpose) {
    complete = new long[shards.size()];
    Arrays.fill(complete, after);
    try {
      shards.forEach(shard -> feeds.add(shard.feed(after, purpose)));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Only the hindmost is read, so at most one answer of each shard is held. */
  @Override
  public long next(Changes into) throws InterruptedException {
    int shard = hindmost();
    Changes read = new Changes(64);
    long reached = feeds.get(shard).next(read);
    shardMoved = reached > complete[shard];
    complete[shard] = reached;
    for (int i = 0; i < read.size(); i++) {
      held.computeIfAbsent(read.versions().get(i), version -> new Changes(4)).add(read, i);
    }
    long through = complete[hindmost()];
    Map<Long, Changes> whole = held.headMap(through, true);
    for (Changes version : whole.values()) {
      for (int i = 0; i < version.size(); i++) {
        into.add(version, i);
      }
    }
    whole.clear();
    return through;
  }

  /** Its version stands still until every shard has answered, which can take long on slow ones. */
  @Override
  public boolean canStick() {
    return !shardMoved;
  }

  @Override
  public void close() {
    feeds.forEach(Feed::close);
  }

  private int hindmost() {
    return IntStream.range(0, complete.length)
        .reduce((one, other) -> complete[other] < complete[one] ? other : one)
        .orElseThrow();
  }
}
