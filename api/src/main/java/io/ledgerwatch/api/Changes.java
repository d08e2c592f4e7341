package io.ledgerwatch.api;

import org.jspecify.annotations.Nullable;

/** Row changes, column by column. A row is absent before its creation and after its deletion. */
public record Changes(Longs versions, Longs keys, Values before, Values after) {
  /** Its objects and an entry in a map, apart from the contents of the arrays. */
  private static final int OBJECT_BYTES = 320;

  public Changes(int capacity) {
    this(new Longs(capacity), new Longs(capacity), new Values(capacity), new Values(capacity));
  }

  public int size() {
    return keys.size();
  }

  /** What it takes of the heap, with its room to grow. */
  public long heapBytes() {
    return OBJECT_BYTES
        + versions.heapBytes()
        + keys.heapBytes()
        + before.heapBytes()
        + after.heapBytes();
  }

  /** Empties it, and keeps its room. */
  public void clear() {
    versions.clear();
    keys.clear();
    before.clear();
    after.clear();
  }

  public void add(long version, long key, byte @Nullable [] was, byte @Nullable [] is) {
    versions.add(version);
    keys.add(key);
    before.add(was);
    after.add(is);
  }

  /** Adds a copy of change {@code i} of another batch. */
  public void add(Changes source, int i) {
    versions.add(source.versions.get(i));
    keys.add(source.keys.get(i));
    before.add(source.before, i);
    after.add(source.after, i);
  }

  /** Adds copies of the changes of another batch from one index up to another. */
  public void addAll(Changes source, int from, int to) {
    versions.addAll(source.versions, from, to);
    keys.addAll(source.keys, from, to);
    before.addAll(source.before, from, to);
    after.addAll(source.after, from, to);
  }

  /** Whether so many changes from an index on equal those of another batch. */
  public boolean same(int from, Changes other, int otherFrom, int count) {
    return keys.same(from, other.keys, otherFrom, count)
        && versions.same(from, other.versions, otherFrom, count)
        && before.same(from, other.before, otherFrom, count)
        && after.same(from, other.after, otherFrom, count);
  }
}
