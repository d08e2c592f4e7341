package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An entry as the leader encoded it, once. Its writes lie in a section for each shard, so a node
 * passes on only some shards' rows without decoding any.
 *
 * <pre>
 * writes: | kind | transactions | shards | first shard here | length, {@link ShardRows} | ... |
 * </pre>
 *
 * @param base the last version of the chunk before; the versions after it may be unused
 * @param last its last version
 */
@SuppressWarnings("ArrayRecordComponent")
public record Chunk(long base, long last, byte[] bytes) {
  private static final int WRITES = 0;
  private static final int FILL = 1;
  private static final int ARM = 2;
  private static final int GO_BACK = 3;

  /** The start of a chunk of writes. */
  private record Head(int transactions, int shards, int first) {
    static Head read(In in) {
      in.skip(1);
      return new Head(in.count(), in.count(), in.count());
    }

    Out write(int room) {
      return new Out(room + 32)
          .unsigned(WRITES)
          .unsigned(transactions)
          .unsigned(shards)
          .unsigned(first);
    }
  }

  /** With all writes in one shard. */
  public static Chunk encode(long base, CommitEntry entry) {
    return encode(base, base + entry.versions(), entry, ShardKeys.ONE);
  }

  public static Chunk encode(long base, long last, CommitEntry entry, ShardKeys shards) {
    Out out = new Out();
    if (entry instanceof CommitEntry.Writes writes) {
      List<Out> sections = ShardRows.split(writes, shards).stream().map(ShardRows::encode).toList();
      out =
          new Head(writes.versions(), sections.size(), 1)
              .write(sections.stream().mapToInt(section -> section.size() + 5).sum());
      for (Out section : sections) {
        out.unsigned(section.size()).raw(section.array(), 0, section.size());
      }
    } else if (entry instanceof CommitEntry.Fill fill) {
      out.unsigned(FILL).unsigned(fill.range().from()).unsigned(fill.range().to());
      out.bytes(fill.value());
    } else if (entry instanceof CommitEntry.Arm order) {
      out.unsigned(ARM).json(order.arming()).unsigned(order.largestAmount());
    } else {
      out.unsigned(GO_BACK).json(((CommitEntry.GoBack) entry).arming());
    }
    return new Chunk(base, last, out.toArray());
  }

  public static Chunk read(In in) {
    return new Chunk(in.unsigned(), in.unsigned(), in.bytes());
  }

  public void write(Out out) {
    out.unsigned(base).unsigned(last).bytes(bytes);
  }

  /** Whether it is about a switch, without decoding it. */
  public boolean isOrder() {
    return bytes[0] >= ARM;
  }

  public boolean isWrites() {
    return bytes[0] == WRITES;
  }

  /** How many transactions a chunk of writes has, whichever shards they write to. */
  public int transactions() {
    return Head.read(new In(bytes)).transactions;
  }

  /** Whether it lacks no row of these shards. */
  public boolean has(ShardRange wanted) {
    if (!isWrites()) {
      return true;
    }
    In in = new In(bytes);
    Head head = Head.read(in);
    return head.first <= wanted.first()
        && head.first + skip(in, head.shards) > Math.min(wanted.last(), head.shards);
  }

  /** The same with only the rows of some shards, which it must have. */
  public Chunk only(ShardRange wanted) {
    if (!isWrites()) {
      return this;
    }
    require(wanted);
    In in = new In(bytes);
    Head head = Head.read(in);
    skip(in, wanted.first() - head.first);
    int from = in.skip(0);
    skip(in, wanted.last() - wanted.first() + 1);
    int length = in.skip(0) - from;
    Out out = new Head(head.transactions, head.shards, wanted.first()).write(0);
    byte[] cut = Arrays.copyOf(out.array(), out.size() + length);
    System.arraycopy(bytes, from, cut, out.size(), length);
    return new Chunk(base, last, cut);
  }

  /** One shard's part of a chunk of writes. */
  public ShardRows rows(int shard) {
    require(new ShardRange(shard, shard));
    In in = new In(bytes);
    skip(in, shard - Head.read(in).first);
    int length = in.count();
    return ShardRows.read(new In(bytes, in.skip(length), length));
  }

  /** It must have every shard. */
  public CommitEntry decode() {
    In in = new In(bytes);
    return switch (in.count()) {
      case WRITES ->
          ShardRows.join(
              in.count(), IntStream.rangeClosed(1, in.count()).mapToObj(this::rows).toList());
      case FILL -> new CommitEntry.Fill(new KeyRange(in.unsigned(), in.unsigned()), in.bytes());
      case ARM -> new CommitEntry.Arm(in.json(Arming.class), in.unsigned());
      case GO_BACK -> new CommitEntry.GoBack(in.json(Arming.class));
      default -> throw new IllegalStateException("an entry of no known kind after version " + base);
    };
  }

  private void require(ShardRange wanted) {
    if (!has(wanted)) {
      throw new IllegalStateException("the entry after version " + base + " lacks " + wanted);
    }
  }

  /** Passes over at most so many sections, and returns how many there were. */
  private static int skip(In sections, int most) {
    int count = 0;
    for (; count < most && sections.remaining() > 0; count++) {
      sections.skip(sections.count());
    }
    return count;
  }
}
