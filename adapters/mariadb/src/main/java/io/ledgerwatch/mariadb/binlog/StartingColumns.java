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
 * @param keys as {@link ColumnOrder} has them; none if the note had no room
 */
public record StartingColumns(List<String> types, List<Integer> places, List<String> keys) {
  /** The columns of this moment, as the text that {@link #noted} reads. */
  public static String note(Connection connection, Database database) throws SQLException {
    List<Column> columns = Column.all(connection, database, database.label(SqlTable.ACCOUNT));
    List<Integer> places = RowShape.places(database.columns(), SqlTable.ACCOUNT, columns);
    String note =
        columns.stream().map(Column::type).collect(Collectors.joining(","))
            + places.stream().map(place -> ";" + place).collect(Collectors.joining());
    String withNames =
        columns.stream()
            .filter(column -> !column.hidden())
            .map(column -> ColumnOrder.key(column.name()))
            .collect(Collectors.joining(":", note + ":", ""));
    return StartNote.COLUMNS.canHold(withNames) ? withNames : note;
  }

  static Optional<StartingColumns> noted(Connection connection, Database database)
      throws SQLException {
    return StartNote.COLUMNS
        .read(connection, database)
        .map(StartingColumns::parse)
        .filter(start -> !start.places.contains(-1));
  }

  private static StartingColumns parse(String note) {
    List<String> sections = List.of(note.split(":", -1));
    String[] parts = sections.get(0).split(";", -1);
    return new StartingColumns(
        List.of(parts[0].split(",", -1)),
        Stream.of(parts).skip(1).map(Integer::valueOf).toList(),
        sections.subList(1, sections.size()));
  }
}
