package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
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
 * @param bytes may be the whole message that brought it, which then need not be copied
 */
@SuppressWarnings("ArrayRecordComponent")
public record Chunk(long base, long last, byte[] bytes, int offset, int size) {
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

    byte[] before(byte[] sections, int from, int length) {
      Out out = new Out().unsigned(WRITES).unsigned(transactions).unsigned(shards).unsigned(first);
      byte[] all = Arrays.copyOf(out.array(), out.size() + length);
      System.arraycopy(sections, from, all, out.size(), length);
      return all;
    }
  }

  private Chunk(long base, long last, byte[] bytes) {
    this(base, last, bytes, 0, bytes.length);
  }

  /** With all writes in one shard. */
  public static Chunk encode(long base, CommitEntry entry) {
    return encode(base, base + entry.versions(), entry, ShardSplitter.ofOneShard());
  }

  public static Chunk encode(long base, long last, CommitEntry entry, ShardSplitter shards) {
    Out out = new Out();
    if (entry instanceof CommitEntry.Writes writes) {
      Head head = new Head(writes.versions(), shards.count(), 1);
      Out sections = shards.sections(writes);
      return new Chunk(base, last, head.before(sections.array(), 0, sections.size()));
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
    long base = in.unsigned();
    long last = in.unsigned();
    int size = in.count();
    return new Chunk(base, last, in.array(), in.skip(size), size);
  }

  public void write(Out out) {
    out.unsigned(base).unsigned(last).unsigned(size).raw(bytes, offset, size);
  }

  /** Whether it is about a switch, without decoding it. */
  public boolean isOrder() {
    return bytes[offset] >= ARM;
  }

  public boolean isWrites() {
    return bytes[offset] == WRITES;
  }

  /** How many transactions a chunk of writes has, whichever shards they write to. */
  public int transactions() {
    return Head.read(new In(bytes, offset, size)).transactions;
  }

  /** Whether it lacks no row of these shards. */
  public boolean has(ShardRange wanted) {
    if (!isWrites()) {
      return true;
    }
    In in = new In(bytes, offset, size);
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
    In in = new In(bytes, offset, size);
    Head head = Head.read(in);
    skip(in, wanted.first() - head.first);
    int from = in.skip(0);
    skip(in, wanted.last() - wanted.first() + 1);
    int length = in.skip(0) - from;
    if (wanted.first() == head.first && in.remaining() == 0) {
      return this;
    }
    Head cut = new Head(head.transactions, head.shards, wanted.first());
    return new Chunk(base, last, cut.before(bytes, from, length));
  }

  /** Replaces some rows with one shard's part of a chunk of writes, and returns them. */
  public ShardRows rows(int shard, ShardRows into) {
    require(new ShardRange(shard, shard));
    In in = new In(bytes, offset, size);
    skip(in, shard - Head.read(in).first);
    int length = in.count();
    return into.read(new In(bytes, in.skip(length), length));
  }

  /** It must have every shard. */
  public CommitEntry decode() {
    In in = new In(bytes, offset, size);
    return switch (in.count()) {
      case WRITES -> join(in.count(), in.count());
      case FILL -> new CommitEntry.Fill(new KeyRange(in.unsigned(), in.unsigned()), in.bytes());
      case ARM -> new CommitEntry.Arm(in.json(Arming.class), in.unsigned());
      case GO_BACK -> new CommitEntry.GoBack(in.json(Arming.class));
      default -> throw new IllegalStateException("an entry of no known kind after version " + base);
    };
  }

  private CommitEntry.Writes join(int transactions, int shards) {
    List<ShardRows.Write> all =
        ShardRows.inOrder(
            IntStream.rangeClosed(1, shards).mapToObj(one -> rows(one, new ShardRows())).toList());
    CommitEntry.Writes writes =
        new CommitEntry.Writes(
            new Longs(transactions), new Longs(all.size()), new Values(all.size()));
    for (int transaction = 0, i = 0; transaction < transactions; transaction++) {
      for (; i < all.size() && all.get(i).transaction() == transaction; i++) {
        writes.keys().add(all.get(i).key());
        writes.values().add(all.get(i).values(), all.get(i).index());
      }
      writes.ends().add(i);
    }
    return writes;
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
