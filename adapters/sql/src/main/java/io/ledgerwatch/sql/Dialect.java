package io.ledgerwatch.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Where SQL databases differ in how a run's tables are read. */
public interface Dialect {
  /** The table's name with its schema, quoted. */
  String name(SqlTable table);

  /** Starts a read-only transaction and takes its snapshot at once, by SQL statements. */
  void beginSnapshot(Connection connection) throws SQLException;

  /**
   * Whether a read failed because its table or schema is not there. If so, the connection and its
   * snapshot must be left fit for further reads.
   */
  boolean lacksTable(Connection connection, SQLException failure) throws SQLException;

  /**
   * Prepares {@code select}, which ends in {@code WHERE id}, for these ids. There is at least one.
   */
  default PreparedStatement byIds(Connection connection, String select, long[] ids)
      throws SQLException {
    return connection.prepareStatement(
        Arrays.stream(ids)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(",", select + " IN (", ")")));
  }
}
