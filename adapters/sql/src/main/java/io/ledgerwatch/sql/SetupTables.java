package io.ledgerwatch.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/** How one kind of server reads the tables that a setup has made, in an open snapshot. */
public interface SetupTables {
  /**
   * One table.
   *
   * @param name as reports give it
   * @param quoted as a statement names it
   * @param obstacle why its rows cannot be compared between members, or nothing
   */
  record Table(String name, String quoted, String obstacle) {}

  /** The tables of this member that hold rows themselves. It may prepare the session for them. */
  List<Table> list(Connection snapshot) throws SQLException;

  /** Streams all columns of each row. Two rows differ just if their bytes do, on any member. */
  void eachRow(Connection snapshot, Table table, Consumer<byte[]> rows) throws SQLException;
}
