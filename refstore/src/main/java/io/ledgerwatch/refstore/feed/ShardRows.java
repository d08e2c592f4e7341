package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One shard's writes in an entry. Those of each table lie together and in their order, as a storage
 * node logs them. It can be filled again and again, so that a stream of entries makes no garbage.
 *
 * <pre>
 * | bits | places | keys | values | places | keys | values | ...
 * place: | its transaction | how many writes follow it in that transaction: bits |
 * </pre>
 */
public final class ShardRows {
  static final int TABLES = Keys.MARKERS + 1;

  private final List<Part> parts =
      Stream.generate(() -> new Part(new Longs(0), new Longs(0), new Values(0)))
          .limit(TABLES)
          .toList();
  private int bits;

  /** The writes to one table. */
  public record Part(Longs places, Longs keys, Values values) {}

  /**
   * One write.
   *
   * @param transaction counts from 0 within the entry
   * @param following how many writes follow it in that transaction, on any shard
   * @param index of its value in the column
   */
  public record Write(int transaction, int following, long key, Values values, int index) {}

  public List<Part> parts() {
    return parts;
  }

  /** Replaces the numbers of a column with the version of each write of a part. */
  public void versions(Part part, long firstVersion, Longs into) {
    into.clear();
    into.extend(part.places.size());
    long[] places = part.places.array();
    long[] versions = into.array();
    for (int i = 0; i < into.size(); i++) {
      versions[i] = firstVersion + (places[i] >>> bits);
    }
  }

  /** The writes of some shards, in the order that they had in their entry. */
  public static List<Write> inOrder(List<ShardRows> shards) {
    List<Write> writes = new ArrayList<>();
    for (ShardRows shard : shards) {
      for (Part part : shard.parts) {
        for (int i = 0; i < part.keys.size(); i++) {
          long place = part.places.get(i);
          int following = (int) (place & ((1L << shard.bits) - 1));
          writes.add(
              new Write((int) (place >>> shard.bits), following, part.keys.get(i), part.values, i));
        }
      }
    }
    writes.sort(
        Comparator.comparingInt(Write::transaction).thenComparingInt(write -> -write.following));
    return writes;
  }

  /** Empties it, for writes whose places have so many bits below the transaction. */
  void clear(int followingBits) {
    bits = followingBits;
    for (Part part : parts) {
      part.places.clear();
      part.keys.clear();
      part.values.clear();
    }
  }

  ShardRows read(In in) {
    clear(in.count());
    for (Part part : parts) {
      if (Columns.read(in, part.places).size() > 0) {
        Columns.read(in, part.keys);
        Columns.read(in, part.values);
      }
    }
    return this;
  }

  void write(Out out) {
    out.unsigned(bits);
    for (Part part : parts) {
      Columns.write(out, part.places);
      if (part.places.size() > 0) {
        Columns.write(out, part.keys);
        Columns.write(out, part.values);
      }
    }
  }
}
