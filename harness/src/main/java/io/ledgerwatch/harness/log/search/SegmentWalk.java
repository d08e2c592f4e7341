package io.ledgerwatch.harness.log.search;

import io.ledgerwatch.harness.log.disk.Disk;
import io.ledgerwatch.harness.log.disk.Segment;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.LogEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes searches through a log node's segments, oldest first. The checkpoint of each segment has a
 * cursor for every stream, so a segment is read only if a search wants what lies between two of
 * them. It runs off the node's loop.
 */
public final class SegmentWalk {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWalk.class);

  private SegmentWalk() {}

  /**
   * Takes each search to the end of its stream.
   *
   * @param ends by stream, how far the node has it
   */
  public static void run(Disk disk, List<? extends Search> searches, Map<Long, Cursor> ends) {
    Map<Long, Search> byStream = new HashMap<>();
    searches.forEach(search -> byStream.put(search.stream(), search));
    try {
      List<Long> segments = disk.segments();
      for (int i = 0; i < segments.size(); i++) {
        if (i == 0) {
          passTo(checkpoint(disk, segments.get(0)), byStream);
        }
        boolean last = i + 1 == segments.size();
        cross(disk, segments.get(i), last ? ends : checkpoint(disk, segments.get(i + 1)), byStream);
      }
    } catch (IOException e) {
      LOG.warn("Cannot search the intent log's segments: {}", e.toString());
    }
    passTo(ends, byStream);
  }

  private static void cross(
      Disk disk, long segment, Map<Long, Cursor> next, Map<Long, Search> searches)
      throws IOException {
    Long2ObjectHashMap<Search> reading = new Long2ObjectHashMap<>();
    next.forEach(
        (stream, to) -> {
          Search search = searches.get(stream);
          if (search != null
              && search.offset() < to.offset()
              && search.wants(search.cursor(), to)) {
            reading.put(stream, search);
          }
        });
    if (!reading.isEmpty()) {
      forEachPiece(
          read(disk, segment, Integer.MAX_VALUE),
          piece -> {
            Search search = reading.get(piece.stream());
            if (search != null) {
              search.read(piece);
            }
          });
    }
    passTo(next, searches);
  }

  private static void passTo(Map<Long, Cursor> cursors, Map<Long, Search> searches) {
    cursors.forEach(
        (stream, cursor) -> {
          Search search = searches.get(stream);
          if (search != null) {
            search.passTo(cursor);
          }
        });
  }

  private static Map<Long, Cursor> checkpoint(Disk disk, long segment) throws IOException {
    Map<Long, Cursor> cursors = new TreeMap<>();
    int size = Segment.firstFrameBytes(read(disk, segment, Segment.FRAME_HEAD_BYTES));
    forEachPiece(
        read(disk, segment, size),
        piece -> cursors.put(piece.stream(), Objects.requireNonNull(piece.base())));
    return cursors;
  }

  private static void forEachPiece(byte[] bytes, Consumer<LogEntry.Piece> sink) throws IOException {
    Segment.parse(bytes)
        .entries(
            entry -> {
              if (entry instanceof LogEntry.Piece piece) {
                sink.accept(piece);
              }
            });
  }

  private static byte[] read(Disk disk, long segment, int maxBytes) throws IOException {
    try {
      return disk.peek(segment, maxBytes);
    } catch (NoSuchFileException deletedMeanwhile) {
      return new byte[0];
    }
  }
}
