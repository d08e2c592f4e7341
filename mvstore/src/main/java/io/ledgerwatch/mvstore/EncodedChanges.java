package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.List;

/**
 * A page of changes on its way to a reply. Whole blocks of the log go into it as they are, and only
 * the single changes between them are encoded. It must be written before the table changes.
 *
 * <pre>
 * | changes | bytes before | bytes after | part | part | ...
 * </pre>
 */
final class EncodedChanges {
  private final List<In> parts = new ArrayList<>();
  private final Changes single = new Changes(0);
  private int size;
  private int beforeBytes;
  private int afterBytes;

  /** Reads the rest of a message, into columns with no room to spare. */
  static Changes read(In in) {
    int size = in.count();
    int before = in.count();
    int after = in.count();
    if ((size | before | after) < 0 || (long) size + before + after > 2L * in.remaining()) {
      throw new IndexOutOfBoundsException("the message is shorter than it says");
    }
    Changes changes =
        new Changes(
            new Longs(size), new Longs(size), new Values(size, before), new Values(size, after));
    while (in.remaining() > 0) {
      Columns.read(in, changes);
    }
    return changes;
  }

  /** Empties it, and keeps its room. */
  EncodedChanges clear() {
    parts.clear();
    single.clear();
    size = 0;
    beforeBytes = 0;
    afterBytes = 0;
    return this;
  }

  int size() {
    return size + single.size();
  }

  /** The total length of the values. */
  int textBytes() {
    return beforeBytes + afterBytes + single.before().byteCount() + single.after().byteCount();
  }

  /** The columns that take the next single changes. */
  Changes single() {
    return single;
  }

  void add(ChangeBlock block) {
    encodeSingle();
    add(block.encoded(), block.size, block.beforeBytes(), block.afterBytes());
  }

  void add(Changes changes) {
    encodeSingle();
    encode(changes);
  }

  /** Enough bytes for {@link #write}. */
  int room() {
    encodeSingle();
    return parts.stream().mapToInt(In::remaining).sum() + 32;
  }

  void write(Out out) {
    encodeSingle();
    out.unsigned(size).unsigned(beforeBytes).unsigned(afterBytes);
    parts.forEach(part -> out.raw(part.array(), part.skip(0), part.remaining()));
  }

  Changes decode() {
    Out out = new Out(room());
    write(out);
    return read(out.toIn());
  }

  private void encodeSingle() {
    encode(single);
    single.clear();
  }

  private void encode(Changes changes) {
    if (changes.size() > 0) {
      Values before = changes.before();
      Values after = changes.after();
      Out out = new Out(Columns.room(before) + Columns.room(after) + 6 * changes.size());
      Columns.write(out, changes);
      add(out.toIn(), changes.size(), before.byteCount(), after.byteCount());
    }
  }

  private void add(In part, int changes, int before, int after) {
    parts.add(part);
    size += changes;
    beforeBytes += before;
    afterBytes += after;
  }
}
