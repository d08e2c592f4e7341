package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.StartNote;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns that the accounts had when the run began.
 *
 * @param places as {@link RowShape#places} gives them
 */
public record StartingColumns(List<String> types, List<Integer> places) {
  /** The columns of this moment, as the text that {@link #noted} reads. */
  public static String note(Connection connection, Database database) throws SQLException {
    List<Column> columns = Column.all(connection, database, database.label(SqlTable.ACCOUNT));
    List<Integer> places = RowShape.places(database.columns(), SqlTable.ACCOUNT, columns);
    return columns.stream().map(Column::type).collect(Collectors.joining(","))
        + places.stream().map(place -> ";" + place).collect(Collectors.joining());
  }

  static Optional<StartingColumns> noted(Connection connection, Database database)
      throws SQLException {
    return StartNote.COLUMNS
        .read(connection, database)
        .map(text -> text.split(";", -1))
        .map(
            parts ->
                new StartingColumns(
                    List.of(parts[0].split(",", -1)),
                    Stream.of(parts).skip(1).map(Integer::valueOf).toList()))
        .filter(start -> !start.places.contains(-1));
  }
}
