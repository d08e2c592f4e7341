package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * Fetches a page of rows as two arrays in PostgreSQL's binary form. A message for each row would
 * cost the server and the driver more than finding the row does.
 */
final class PackedRows {
  private static final String PACK =
      "SELECT count(*), array_send(array_agg(id::bigint)), array_send(array_agg(value::text))"
          + " FROM (%s) AS page (id, value)";

  /** The dimensions, a flag, the type, the size and the lower bound come before the elements. */
  private static final int ARRAY_HEADER = 5 * Integer.BYTES;

  private PackedRows() {}

  static Rows read(Connection connection, SqlTable table, String select, long first, long last)
      throws SQLException {
    return Sql.list(connection, row -> unpack(table, row), PACK.formatted(select), first, last)
        .get(0);
  }

  private static Rows unpack(SqlTable table, ResultSet row) throws SQLException {
    int count = row.getInt(1);
    Rows rows = new Rows(0, count);
    if (count == 0) {
      return rows;
    }
    ByteBuffer ids = ByteBuffer.wrap(row.getBytes(2)).position(ARRAY_HEADER);
    ByteBuffer values = ByteBuffer.wrap(row.getBytes(3)).position(ARRAY_HEADER);
    for (int i = 0; i < count; i++) {
      ids.getInt(); // Each element starts with its length, which is -1 for NULL.
      rows.keys().add(table.key(ids.getLong()));
      int length = values.getInt();
      if (length < 0) {
        rows.values().add(SqlTable.value(null));
      } else {
        rows.values().add(values.array(), values.position(), length);
        values.position(values.position() + length);
      }
    }
    return rows;
  }
}
