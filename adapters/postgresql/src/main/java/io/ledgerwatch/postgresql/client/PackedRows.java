package io.ledgerwatch.postgresql.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;

/**
 * Fetches a page of rows as two arrays in PostgreSQL's binary form. A message for each row would
 * cost the server and the driver more than finding the row does.
 */
final class PackedRows {
  private static final String PACK =
      "SELECT count(*), array_send(array_agg(id::bigint)), array_send(array_agg(value%s))"
          + " FROM (%s) AS page (id, value)";

  /** The dimensions, a flag, the type, the size and the lower bound come before the elements. */
  private static final int ARRAY_HEADER = 5 * Integer.BYTES;

  /** A page takes a fifth of a second, unless it has many dead rows or the server is starved. */
  private static final Duration PAGE_TIME = Duration.ofSeconds(15);

  private static final int BIGINT = 20;
  private static final int TEXT = 25;

  private record Page(int count, ByteBuffer ids, ByteBuffer values) {
    int type() {
      return values.getInt(2 * Integer.BYTES);
    }
  }

  private PackedRows() {}

  static Rows read(Connection connection, SqlTable table, String select, long first, long last)
      throws SQLException {
    int usualMillis = connection.getNetworkTimeout();
    PostgresServer.limit(connection, PAGE_TIME);
    Page page = page(connection, PACK.formatted("", select), first, last);
    if (page.count > 0 && page.type() != BIGINT && page.type() != TEXT) {
      // A column may have any type, and a cast to a number would hide a fraction.
      page = page(connection, PACK.formatted("::text", select), first, last);
    }
    PostgresServer.limit(connection, Duration.ofMillis(usualMillis));
    return unpack(table, page);
  }

  private static Page page(Connection connection, String query, long first, long last)
      throws SQLException {
    return Sql.list(
            connection,
            row -> new Page(row.getInt(1), array(row, 2), array(row, 3)),
            query,
            first,
            last)
        .get(0);
  }

  private static ByteBuffer array(ResultSet row, int column) throws SQLException {
    return ByteBuffer.wrap(Objects.requireNonNullElse(row.getBytes(column), new byte[0]));
  }

  private static Rows unpack(SqlTable table, Page page) {
    Rows rows = new Rows(0, page.count);
    if (page.count == 0) {
      return rows;
    }
    boolean numbers = page.type() == BIGINT;
    ByteBuffer ids = page.ids.position(ARRAY_HEADER);
    ByteBuffer values = page.values.position(ARRAY_HEADER);
    for (int i = 0; i < page.count; i++) {
      ids.getInt(); // Each element starts with its length, which is -1 for NULL.
      rows.keys().add(table.key(ids.getLong()));
      int length = values.getInt();
      if (length < 0) {
        rows.values().add(SqlTable.value(null));
      } else if (numbers) {
        rows.values().add(Long.toString(values.getLong()).getBytes(US_ASCII));
      } else {
        int at = values.arrayOffset() + values.position();
        if (table.isAsRead(values.array(), at, length)) {
          rows.values().add(values.array(), at, length);
        } else {
          rows.values().add(table.read(new String(values.array(), at, length, UTF_8)));
        }
        values.position(values.position() + length);
      }
    }
    return rows;
  }
}
