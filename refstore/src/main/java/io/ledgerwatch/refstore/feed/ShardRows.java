package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.List;
import java.util.stream.Stream;

/**
 * One shard's writes in an entry, in their order.
 *
 * @param places for each, its transaction in the high half, and in the low half how many writes
 *     follow it in that transaction
 */
public record ShardRows(Longs places, Longs keys, Values values) {
  private static final int FOLLOWING_BITS = 2;
  private static final int MANY_FOLLOW = 3;

  static List<ShardRows> split(CommitEntry.Writes writes, ShardKeys shards) {
    int room = writes.keys().size() / shards.count() * 9 / 8;
    ShardRows[] all =
        Stream.generate(() -> new ShardRows(new Longs(room), new Longs(room), new Values(room * 3)))
            .limit(shards.count())
            .toArray(ShardRows[]::new);
    for (int transaction = 0, i = 0; transaction < writes.versions(); transaction++) {
      for (long end = writes.ends().get(transaction); i < end; i++) {
        long key = writes.keys().get(i);
        ShardRows rows = all[shards.of(key) - 1];
        rows.places.add((long) transaction << Integer.SIZE | (end - 1 - i));
        rows.keys.add(key);
        rows.values.add(writes.values(), i);
      }
    }
    return List.of(all);
  }

  /** Takes the rows of every shard. */
  static CommitEntry.Writes join(int transactions, List<ShardRows> all) {
    int[] sizes = new int[transactions];
    for (ShardRows rows : all) {
      for (int i = 0; i < rows.size(); i++) {
        sizes[rows.transaction(i)]++;
      }
    }
    Longs ends = new Longs(transactions);
    int count = 0;
    for (int size : sizes) {
      count += size;
      ends.add(count);
    }
    ShardRows[] sources = new ShardRows[count];
    int[] indexes = new int[count];
    for (ShardRows rows : all) {
      for (int i = 0; i < rows.size(); i++) {
        int write = (int) ends.get(rows.transaction(i)) - 1 - rows.following(i);
        sources[write] = rows;
        indexes[write] = i;
      }
    }
    CommitEntry.Writes writes = new CommitEntry.Writes(ends, new Longs(count), new Values(count));
    for (int write = 0; write < count; write++) {
      writes.keys().add(sources[write].keys.get(indexes[write]));
      writes.values().add(sources[write].values, indexes[write]);
    }
    return writes;
  }

  static ShardRows read(In in) {
    Longs keys = Columns.longs(in);
    Longs places = new Longs(keys.size());
    long transaction = 0;
    for (int i = 0; i < keys.size(); i++) {
      long code = in.unsigned();
      long following = code & MANY_FOLLOW;
      transaction += code >>> FOLLOWING_BITS;
      places.add(transaction << Integer.SIZE | (following == MANY_FOLLOW ? in.count() : following));
    }
    return new ShardRows(places, keys, Columns.values(in));
  }

  Out encode() {
    Out out = new Out(values.byteCount() + 8 * size() + 64);
    Columns.write(out, keys);
    long previous = 0;
    for (int i = 0; i < size(); i++) {
      out.unsigned(
          (transaction(i) - previous) << FOLLOWING_BITS | Math.min(following(i), MANY_FOLLOW));
      if (following(i) >= MANY_FOLLOW) {
        out.unsigned(following(i));
      }
      previous = transaction(i);
    }
    Columns.write(out, values);
    return out;
  }

  public int size() {
    return keys.size();
  }

  /** Counts from 0 within the entry. */
  public int transaction(int i) {
    return (int) (places.get(i) >>> Integer.SIZE);
  }

  public int following(int i) {
    return (int) places.get(i);
  }
}
