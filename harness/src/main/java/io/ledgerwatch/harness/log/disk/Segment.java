package io.ledgerwatch.harness.log.disk;

import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The bytes of a segment: frames, each written with one fsync. Numbers are little-endian.
 *
 * <pre>
 * frame:       | CRC32C of the body: 4 | length of the body: 4 | body |
 * first body:  | FORMAT | first segment that a restart needs | checkpoint entries |
 * second body: | closures |
 * later body:  | entries |
 * </pre>
 *
 * @param replayFrom the first segment with records that were not yet trimmed when this one began
 * @param bodies the entries of each frame, up to the first that is torn or damaged
 * @param soundBytes where that frame begins, or the size if there is none
 */
public record Segment(long format, long replayFrom, List<In> bodies, int soundBytes) {
  public static final int FRAME_HEAD_BYTES = Long.BYTES;

  public static final int FORMAT = 3;

  /** The start of a first body, to which the checkpoint is added. */
  public static Out header(long replayFrom) {
    return new Out().unsigned(FORMAT).unsigned(replayFrom);
  }

  public static void frame(Out body, Out to) {
    to.fixed((long) body.size() << 32 | checksum(body.array(), 0, body.size()));
    to.raw(body.array(), 0, body.size());
  }

  /** The size of a segment's first frame, from its first bytes; 0 if they are too few. */
  public static int firstFrameBytes(byte[] start) {
    return start.length < FRAME_HEAD_BYTES
        ? 0
        : Math.max(0, FRAME_HEAD_BYTES + (int) (new In(start).fixed() >>> 32));
  }

  public static Segment parse(byte[] bytes) throws IOException {
    List<In> bodies = new ArrayList<>();
    In in = new In(bytes);
    int sound = 0;
    while (in.remaining() > Long.BYTES) {
      long head = in.fixed();
      int length = (int) (head >>> 32);
      if (length <= 0
          || length > in.remaining()
          || checksum(bytes, in.skip(0), length) != (head & 0xFFFFFFFFL)) {
        break;
      }
      bodies.add(new In(bytes, in.skip(length), length));
      sound = in.skip(0);
    }
    if (bodies.isEmpty()) {
      return new Segment(FORMAT, 0, bodies, 0);
    }
    long format = bodies.get(0).unsigned();
    if (format < 1 || format > FORMAT) {
      throw new IOException(
          "a log segment has format " + format + "; this build reads up to " + FORMAT);
    }
    return new Segment(format, bodies.get(0).unsigned(), bodies, sound);
  }

  /**
   * Gives the entries that the node took, in order: in format 2, a writer's records were written
   * behind a seal too.
   *
   * @param sealed the streams that earlier segments sealed; this one's are added
   */
  public void taken(Set<Long> sealed, Consumer<LogEntry> sink) {
    entries(
        entry -> {
          if (entry instanceof LogEntry.Seal seal) {
            sealed.add(seal.stream());
          } else if (!(entry instanceof LogEntry.Piece piece)
              || piece.copy()
              || !sealed.contains(piece.stream())) {
            sink.accept(entry);
          }
        });
  }

  /** Gives every entry, in order. It can be called once. */
  public void entries(Consumer<LogEntry> sink) {
    for (In body : bodies) {
      while (body.remaining() > 0) {
        sink.accept(format == 1 ? SegmentFormatOne.read(body) : LogEntry.read(body));
      }
    }
  }

  private static long checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return crc.getValue();
  }
}
