package io.ledgerwatch.mariadb.binlog;

import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.EventHeader;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.BitSet;

/**
 * Reads the events that describe a table, also those with a type of column that the library does
 * not know. Whose table it is must always be known: only then can the rows be passed over.
 */
final class TableMaps extends EventDeserializer {
  /** MariaDB's {@code COMPRESSED} types. In a row they are laid out as the plain ones are. */
  private static final byte BLOB_COMPRESSED = (byte) 140;

  private static final byte VARCHAR_COMPRESSED = (byte) 141;

  /** A table that cannot be described has its names, and no columns. */
  @Override
  public EventData deserializeTableMapEventData(ByteArrayInputStream stream, EventHeader header)
      throws IOException {
    byte[] event = stream.read((int) header.getDataLength());
    ByteArrayInputStream head = new ByteArrayInputStream(event);
    TableMapEventData map = new TableMapEventData();
    map.setTableId(head.readLong(6));
    head.read(3); // Flags, and the length of the name.
    map.setDatabase(head.readZeroTerminatedString());
    head.read(); // The length of the name.
    map.setTable(head.readZeroTerminatedString());
    int columns = head.readPackedInteger();
    int typesAt = event.length - head.available();
    map.setColumnTypes(head.read(columns));
    for (int at = typesAt; at < typesAt + columns; at++) {
      event[at] = uncompressed(event[at]);
    }
    try {
      EventData plain = super.deserializeTableMapEventData(new ByteArrayInputStream(event), header);
      map.setColumnNullability(((TableMapEventData) plain).getColumnNullability());
      map.setEventMetadata(((TableMapEventData) plain).getEventMetadata());
    } catch (IOException | RuntimeException e) {
      map.setColumnTypes(new byte[0]);
      map.setColumnNullability(new BitSet());
    }
    return map;
  }

  static byte uncompressed(byte type) {
    return switch (type) {
      case BLOB_COMPRESSED -> (byte) ColumnType.BLOB.getCode();
      case VARCHAR_COMPRESSED -> (byte) ColumnType.VARCHAR.getCode();
      default -> type;
    };
  }
}
