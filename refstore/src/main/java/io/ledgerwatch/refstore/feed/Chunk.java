package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.mvstore.Packed;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;

/**
 * An entry as the leader encoded it, once. Every node passes these bytes on unchanged.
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

  public static Chunk encode(long base, CommitEntry entry) {
    return encode(base, base + entry.versions(), entry);
  }

  public static Chunk encode(long base, long last, CommitEntry entry) {
    Out out = new Out();
    if (entry instanceof CommitEntry.Writes writes) {
      out = new Out(writes.values().byteCount() + 12 * writes.keys().size() + 64).unsigned(WRITES);
      Columns.write(out, writes.ends());
      Packed.writeKeys(out, writes.keys());
      Packed.write(out, writes.values());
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

  public CommitEntry decode() {
    In in = new In(bytes);
    return switch (in.count()) {
      case WRITES -> new CommitEntry.Writes(Columns.longs(in), Packed.keys(in), Packed.values(in));
      case FILL -> new CommitEntry.Fill(new KeyRange(in.unsigned(), in.unsigned()), in.bytes());
      case ARM -> new CommitEntry.Arm(in.json(Arming.class), in.unsigned());
      case GO_BACK -> new CommitEntry.GoBack(in.json(Arming.class));
      default -> throw new IllegalStateException("an entry of no known kind after version " + base);
    };
  }
}
