package io.ledgerwatch.mariadb.binlog;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStream;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import io.ledgerwatch.mariadb.binlog.CommitReader.Commit;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Decodes events for a reader, also those inside one of MySQL's compressed transactions. */
final class EventDecoder {
  private static final int HEADER_BYTES = 19;
  private static final int TYPE_AT = 4;
  private static final int LENGTH_AT = 9;
  private static final int QUERY = 2;
  private static final int FORMAT_DESCRIPTION = 15;
  private static final int PAYLOAD = 40;

  // The fields that begin a payload.
  private static final int END = 0;
  private static final int SIZE = 1;

  private final CommitReader reader;
  private final EventDeserializer outer;

  /** Events inside a payload have no checksum. */
  private final EventDeserializer inner;

  EventDecoder(CommitReader reader) {
    this.reader = reader;
    outer = OwnRows.of(reader::reads);
    inner = OwnRows.of(reader::reads);
  }

  /** The commits that this event completes. */
  List<Commit> accept(byte[] event) throws IOException {
    return event[TYPE_AT] == PAYLOAD ? unpack(event) : decode(outer, event);
  }

  /** The second in which a file was begun, if this event is its head. */
  static OptionalLong fileBegunAt(byte[] event) {
    return event[TYPE_AT] == FORMAT_DESCRIPTION
        ? OptionalLong.of(Integer.toUnsignedLong(field(event, 0)))
        : OptionalLong.empty();
  }

  /** The next event of a stream, or no bytes at its end. */
  static byte[] next(InputStream events) throws IOException {
    byte[] header = events.readNBytes(HEADER_BYTES);
    if (header.length == 0) {
      return header;
    }
    int length = header.length < HEADER_BYTES ? 0 : field(header, LENGTH_AT);
    if (length < HEADER_BYTES || length > Runtime.getRuntime().maxMemory() / 4) {
      throw new IOException("an event of " + length + " bytes");
    }
    byte[] event = Arrays.copyOf(header, length);
    new DataInputStream(events).readFully(event, HEADER_BYTES, length - HEADER_BYTES);
    return event;
  }

  private static int field(byte[] header, int at) {
    return ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN).getInt(at);
  }

  private List<Commit> decode(EventDeserializer events, byte[] bytes) {
    Event event;
    Predicate<String> opened;
    try {
      event = events.nextEvent(new ByteArrayInputStream(bytes));
      opened = bytes[TYPE_AT] == QUERY ? OpenedDatabases.of(bytes) : OpenedDatabases.ANY;
    } catch (IOException | RuntimeException e) {
      reader.unreadable();
      return List.of();
    }
    return reader.accept(event, opened);
  }

  /** One event at a time: the library would decode and keep every row of another's commit. */
  private List<Commit> unpack(byte[] payload) throws IOException {
    ByteArrayInputStream fields = new ByteArrayInputStream(payload);
    fields.read(HEADER_BYTES);
    int size = 0;
    for (int field = fields.readPackedInteger(); field != END; field = fields.readPackedInteger()) {
      byte[] value = fields.read(fields.readPackedInteger());
      size = field == SIZE ? new ByteArrayInputStream(value).readPackedInteger() : size;
    }
    List<Commit> commits = new ArrayList<>();
    try (InputStream events =
        new ZstdInputStream(
            new java.io.ByteArrayInputStream(payload, payload.length - fields.available(), size),
            RecyclingBufferPool.INSTANCE)) {
      for (byte[] event = next(events); event.length > 0; event = next(events)) {
        commits.addAll(decode(inner, event));
      }
    }
    return commits;
  }
}
