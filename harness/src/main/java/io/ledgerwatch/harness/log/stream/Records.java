package io.ledgerwatch.harness.log.stream;

import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Decoder;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * A prefix of one stream in memory, less a head that was verified and trimmed. Workers and log
 * nodes hold the same bytes at the same offsets, so any holder can extend any other.
 */
public final class Records {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final long BLOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final long stream;
  private final List<Block> blocks = new ArrayList<>();
  private final OutcomeIndex index;
  private final Decoder decoder;
  private Block tail;
  private long tailSinceNanos;

  Records(long stream, long hashKey, Cursor base, long nowNanos) {
    this.stream = stream;
    tailSinceNanos = nowNanos;
    tail = new Block(base);
    blocks.add(tail);
    index = new OutcomeIndex(hashKey, base.nextSequence());
    decoder = new Decoder(stream, base, index);
  }

  public long stream() {
    return stream;
  }

  /** The state at the end of what is held. */
  public Decoder head() {
    return decoder;
  }

  public OutcomeIndex index() {
    return index;
  }

  /** Where the records that are held begin. */
  public Cursor base() {
    return blocks.get(0).start();
  }

  public long length() {
    return decoder.offset();
  }

  public long memoryBytes() {
    return length() - base().offset() + index.memoryBytes();
  }

  /** The room that it keeps for the next records. */
  int roomBytes() {
    return tail.roomBytes();
  }

  /** Takes the next whole records. */
  public void append(In records) {
    tail.add(records.array(), records.skip(0), records.remaining());
    decoder.read(records);
    if (tail.size() >= BLOCK_BYTES) {
      cut();
    }
  }

  /** The records from an offset on, or from the base if that is later, up to about a size. */
  public LogEntry.Piece piece(long from, int maxBytes, boolean copy) {
    Cursor base = base();
    long start = Math.min(Math.max(from, base.offset()), length());
    int first = blocks.size() - 1;
    while (blocks.get(first).start().offset() > start) {
      first--;
    }
    Out out = new Out((int) Math.min(length() - start, maxBytes));
    for (int i = first; i < blocks.size() && out.size() < maxBytes; i++) {
      blocks.get(i).writeFrom(start, out);
    }
    return new LogEntry.Piece(stream, copy, from < base.offset() ? base : null, start, out.toIn());
  }

  /** Gives the records of each block that is wanted, by the cursors at its two ends. */
  public void forEachBlock(BiPredicate<Cursor, Cursor> wanted, Consumer<LogEntry.Piece> sink) {
    for (int i = 0; i < blocks.size(); i++) {
      Block block = blocks.get(i);
      Cursor start = block.start();
      // The last is always given, as it leads to the end of the stream.
      if (i + 1 == blocks.size() || wanted.test(start, blocks.get(i + 1).start())) {
        Out out = new Out(block.size());
        block.writeFrom(start.offset(), out);
        sink.accept(new LogEntry.Piece(stream, true, start, start.offset(), out.toIn()));
      }
    }
  }

  /**
   * Drops the blocks that have only verified intents.
   *
   * @param verified every transfer below this sequence number is verified
   * @param limit the offset from which records stay in any case
   */
  public void trim(long verified, long limit, long nowNanos) {
    if (nowNanos - tailSinceNanos >= BLOCK_NANOS) {
      // Otherwise a stream would keep room for the largest piece that it ever took, even at rest.
      tail.fit();
      if (tail.size() > 0) {
        tailSinceNanos = nowNanos;
        cut();
      }
    }
    int dropped = 0;
    while (dropped + 1 < blocks.size()
        && blocks.get(dropped + 1).start().nextSequence() <= verified
        && blocks.get(dropped + 1).start().offset() <= limit) {
      dropped++;
    }
    if (dropped > 0) {
      blocks.subList(0, dropped).clear();
      index.dropBelow(base().nextSequence());
    }
  }

  private void cut() {
    tail = tail.cut(decoder.cursor());
    blocks.add(tail);
  }
}
