package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.sql.SetupTables;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the tables that have a setup's mark, with each value as its bytes. */
record MariaSetupTables(Database database) implements SetupTables {
  private static final String TABLES =
      "SELECT table_name, table_comment, engine FROM information_schema.tables WHERE table_schema = ? AND table_type <> 'SEQUENCE'";

  /** Each member works out a virtual column as it is read, perhaps from its clock. */
  private static final String COLUMNS =
      """
      SELECT column_name, data_type FROM information_schema.columns WHERE table_schema = ?
        AND cast(table_name AS binary) = cast(? AS binary) AND extra NOT LIKE '%VIRTUAL%'
      ORDER BY column_name""";

  @Override
  public List<Table> list(Connection snapshot) throws SQLException {
    List<Table> tables = new ArrayList<>();
    Sql.each(
        snapshot,
        row -> {
          String name = row.getString(1);
          if (String.valueOf(row.getString(2)).endsWith(database.setupMark(name))) {
            tables.add(
                new Table(
                    name,
                    database.quoted() + "." + database.identifier(name),
                    "InnoDB".equals(row.getString(3)) ? "" : "it is not in InnoDB"));
          }
        },
        TABLES,
        database.name());
    return tables;
  }

  @Override
  public void eachRow(Connection snapshot, Table table, Consumer<byte[]> rows) throws SQLException {
    List<String> columns =
        Sql.list(
            snapshot,
            row -> asBytes(row.getString(1), row.getString(2)),
            COLUMNS,
            database.name(),
            table.name());
    Sql.each(
        snapshot,
        row -> {
          ByteArrayOutputStream whole = new ByteArrayOutputStream();
          for (int column = 1; column <= columns.size(); column++) {
            byte[] value = row.getBytes(column);
            whole.writeBytes(SqlTable.value(value == null ? "null:" : value.length + ":"));
            whole.writeBytes(value == null ? new byte[0] : value);
          }
          rows.accept(whole.toByteArray());
        },
        "SELECT " + String.join(", ", columns) + " FROM " + table.quoted());
  }

  /**
   * The server prints only six digits of a float, and all of a double. It prints a timestamp in its
   * own time zone, which members need not share.
   */
  private String asBytes(String column, String type) {
    String name = database.identifier(column);
    String value =
        switch (type) {
          case "float" -> name + " + 0e0";
          case "timestamp" -> "if(%s = 0, 0, unix_timestamp(%1$s))".formatted(name);
          default -> name;
        };
    return "cast(" + value + " AS binary)";
  }
}
