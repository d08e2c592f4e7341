package io.ledgerwatch.refstore.feed;

/** The shards from one through another. */
public record ShardRange(int first, int last) {
  public static final ShardRange ALL = new ShardRange(1, Integer.MAX_VALUE);

  public boolean covers(ShardRange other) {
    return first <= other.first && other.last <= last;
  }
}
