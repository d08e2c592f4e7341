package io.ledgerwatch.mariadb.binlog;

import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.NullEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Decodes the rows of the run's tables, and passes over all others. Those may have types that the
 * library misreads, and then it takes the end of the event for the end of the connection.
 */
record OwnRows(EventDataDeserializer<?> decoder, LongPredicate isWanted)
    implements EventDataDeserializer<EventData> {
  private static final int ID_BYTES = 6;

  /** What stands for the rows of another table. */
  private record Skipped() implements EventData {}

  /** {@code isWanted} is asked with a table's id, after the event that gave it that id. */
  static EventDeserializer of(LongPredicate isWanted) {
    EventDeserializer events = new TableMaps();
    events.setCompatibilityMode(EventDeserializer.CompatibilityMode.CHAR_AND_BINARY_AS_BYTE_ARRAY);
    // Nothing needs the list, and the library fails on a domain of 2^31 or more in it.
    events.setEventDataDeserializer(EventType.MARIADB_GTID_LIST, new NullEventDataDeserializer());
    events.setEventDataDeserializer(EventType.PREVIOUS_GTIDS, new NullEventDataDeserializer());
    Stream.of(EventType.values())
        .filter(EventType::isRowMutation)
        .forEach(
            type ->
                events.setEventDataDeserializer(
                    type, new OwnRows(events.getEventDataDeserializer(type), isWanted)));
    return events;
  }

  @Override
  public EventData deserialize(ByteArrayInputStream body) throws IOException {
    long tableId = body.readLong(ID_BYTES);
    if (!isWanted.test(tableId)) {
      return new Skipped();
    }
    // The rest overwrites the two highest bytes of the id.
    ByteBuffer whole =
        ByteBuffer.allocate(ID_BYTES + body.available()).order(ByteOrder.LITTLE_ENDIAN);
    body.fill(whole.putLong(tableId).array(), ID_BYTES, body.available());
    try {
      return decoder.deserialize(new ByteArrayInputStream(whole.array()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
