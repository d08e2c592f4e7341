package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.jdbc.Recipients;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes and drops what a run has in a database. Every step may be done twice. The three tables may
 * be the user's, made for a pipeline; those are borrowed, and given back as they were found.
 */
public record PostgresSchema(SchemaNames layout) {
  private static final String IN_USE = "Ledgerwatch: a run is using this schema";
  private static final String FREE = "Ledgerwatch: the last run is over";
  private static final String ACCOUNTS = "; its accounts are below ";
  private static final Pattern MARK =
      Pattern.compile("\n?(" + IN_USE + "|" + FREE + ")(?:" + ACCOUNTS + "([0-9]{1,18}))?\\z");

  private static final String OBJECTS =
      "SELECT pg_describe_object(classid, objid, 0) FROM pg_depend"
          + " WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace(?)";

  /** The comment on a schema, a table or a role that Ledgerwatch made. */
  static final String MADE_HERE = "Made by Ledgerwatch";

  /**
   * The last line of the marker table's comment, which says that a run has used the tables.
   *
   * @param accounts how many its bank has
   */
  public record Mark(boolean inUse, long accounts) {
    /** For a bank whose size is not on record. */
    public static final long ANY_SIZE = Keys.FIRST_STRAY;
  }

  /** Starts a transaction that no other change to this schema overlaps. */
  public void begin(Connection connection) throws SQLException {
    Sql.execute(connection, PostgresServer.begin(connection, "READ COMMITTED"));
    Sql.text(connection, "SELECT pg_advisory_xact_lock(hashtext(?), 0)", layout.runName());
  }

  /** Runs the plan's setup if it has not run, and makes whatever is then missing. */
  public void create(Connection connection, PostgresOptions options) throws SQLException {
    Optional<PostgresSetup> setup = PostgresSetup.of(layout);
    if (setup.isPresent() && !new Inventory(layout).exists(connection)) {
      createSchema(connection);
      Sql.execute(connection, Write.createProcedure(layout));
      setup.get().run(connection);
    }
    createMissing(connection, options);
  }

  private void createMissing(Connection connection, PostgresOptions options) throws SQLException {
    createTables(connection);
    Sql.execute(connection, Write.createProcedure(layout));
    if (!options.keepsJournal() || !options.subscriber().equals("none")) {
      Publication.of(layout).publish(connection, layout, false);
    }
  }

  /** The same in mid-run. Only new tables are published here: others may have a past. */
  public void mend(Connection connection, PostgresOptions options) throws SQLException {
    for (SqlTable table : SqlTable.values()) {
      if (!layout.has(connection, table)) {
        createMissing(connection, options);
        return;
      }
    }
    Sql.execute(connection, Write.createProcedure(layout));
  }

  /** Gives a table that was swapped in for one of Ledgerwatch's own the identity that that had. */
  public void logOldRows(Connection connection) throws SQLException {
    if (unmarked(connection, SqlTable.MARKER).equals(MADE_HERE)) {
      for (SqlTable table : SqlTable.values()) {
        AccountTable.logOldRows(connection, layout.name(table));
      }
    }
  }

  private void createSchema(Connection connection) throws SQLException {
    String schema = SchemaNames.quote(layout.schema());
    if (Sql.text(connection, "SELECT to_regnamespace(?)::text", schema).isEmpty()) {
      Sql.execute(connection, "CREATE SCHEMA " + schema);
      Sql.execute(
          connection, "COMMENT ON SCHEMA " + schema + " IS " + SchemaNames.literal(MADE_HERE));
    }
  }

  public void createTables(Connection connection) throws SQLException {
    createSchema(connection);
    for (SqlTable table : SqlTable.values()) {
      if (!layout.has(connection, table)) {
        createTable(connection, table);
      }
    }
  }

  /**
   * Free room in a page lets an update leave the index alone. The full identity puts each row's old
   * value in the WAL.
   */
  private void createTable(Connection connection, SqlTable table) throws SQLException {
    String name = layout.name(table);
    String balance = layout.columns().setup().isPresent() ? "numeric" : "bigint";
    Sql.execute(
        connection,
        "CREATE TABLE %s (%s bigint PRIMARY KEY, %s %s) WITH (fillfactor = 60)"
            .formatted(
                name,
                layout.quotedId(table),
                layout.quotedColumn(table),
                table == SqlTable.ACCOUNT ? balance : "text"));
    Sql.execute(connection, "ALTER TABLE " + name + " REPLICA IDENTITY FULL");
    comment(connection, table, MADE_HERE);
  }

  public Optional<Mark> mark(Connection connection) throws SQLException {
    Matcher line = MARK.matcher(comment(connection, SqlTable.MARKER));
    return line.find()
        ? Optional.of(
            new Mark(
                line.group(1).equals(IN_USE),
                line.group(2) == null ? Mark.ANY_SIZE : Long.parseLong(line.group(2))))
        : Optional.empty();
  }

  /** Whether a run's heartbeats arrive. With none, it waits long enough for several. */
  public boolean getsHeartbeats(Connection connection) throws SQLException {
    String markers = "SELECT string_agg(body, '' ORDER BY id) FROM " + layout.name(SqlTable.MARKER);
    Optional<String> before = Sql.text(connection, markers);
    for (int look = 0; look < 15; look++) {
      Sql.execute(connection, "SELECT pg_sleep(0.1)");
      if (!before.equals(Sql.text(connection, markers))) {
        return true;
      }
    }
    return false;
  }

  public void mark(Connection connection, Mark mark) throws SQLException {
    String rest = unmarked(connection, SqlTable.MARKER);
    String line = (mark.inUse ? IN_USE : FREE) + ACCOUNTS + mark.accounts;
    comment(connection, SqlTable.MARKER, rest.isEmpty() ? line : rest + "\n" + line);
  }

  /** The rows of the tables that are there, which stay locked until the transaction ends. */
  public RunRows lockRows(Connection connection) throws SQLException {
    PlannedFunctions.requireConfined(connection, layout);
    RunRows rows =
        new RunRows(FoundTable.all(connection, layout), mark(connection).map(Mark::accounts));
    rows.lock(connection);
    return rows;
  }

  /**
   * Whether the tables are Ledgerwatch's own, and not borrowed. Earlier releases put their comment
   * on the schema alone.
   */
  public boolean madeTables(Connection connection) throws SQLException {
    int there = 0;
    int made = 0;
    for (SqlTable table : SqlTable.values()) {
      there += layout.has(connection, table) ? 1 : 0;
      made += unmarked(connection, table).equals(MADE_HERE) ? 1 : 0;
    }
    return made > 0 ? made == there : madeSchema(connection);
  }

  /**
   * Drops the tables only if Ledgerwatch made them and nothing of anyone else's is in them or rests
   * on them, and otherwise deletes its own rows. Leaves the schema if someone else made it, or has
   * put anything in it. The run's publication must be gone.
   *
   * @return as {@link RunRows#delete}
   */
  public List<String> drop(Connection connection) throws SQLException {
    new TriggerJournal(layout).drop(connection);
    CheckFunction.drop(connection, layout);
    new Inventory(layout).drop(connection);
    Sql.execute(connection, "DROP PROCEDURE IF EXISTS " + Write.signature(layout));
    RunRows rows = lockRows(connection);
    boolean made = madeTables(connection);
    List<String> held = List.of();
    if (made && mayGo(connection, rows)) {
      Sql.execute(connection, "DROP TABLE IF EXISTS " + layout.tables());
    } else {
      held = rows.delete(connection);
      // The run's accounts may also be left in a table to which someone has added a column.
      boolean clear = held.isEmpty() && rows.tables().size() == SqlTable.values().length;
      if (made || !clear) {
        mark(connection, new Mark(false, clear ? 0 : rows.accounts().orElseThrow()));
      } else {
        comment(connection, SqlTable.MARKER, unmarked(connection, SqlTable.MARKER));
      }
    }
    dropUnused(connection);
    return held;
  }

  /**
   * For a schema with no mark. It or its role can outlast the tables, if one login made or granted
   * what another may not undo. Grants there are the user's, unless a run made the schema and it
   * holds nothing else.
   */
  public void dropRemains(Connection connection) throws SQLException {
    String notGrants = OBJECTS + " AND classid <> 'pg_default_acl'::regclass";
    if (madeSchema(connection)
        && Sql.text(connection, notGrants, SchemaNames.quote(layout.schema())).isEmpty()) {
      dropUnused(connection);
    } else {
      new LedgerRole(layout).ofRun().drop(connection);
    }
  }

  /** Drops the role and the schema, if a run made them and nothing needs them. */
  private void dropUnused(Connection connection) throws SQLException {
    new LedgerRole(layout).drop(connection);
    if (madeSchema(connection) && anyObject(connection).isEmpty()) {
      Sql.tries(
          connection,
          "DROP SCHEMA " + SchemaNames.quote(layout.schema()),
          PostgresSetup.DENIED::equals);
    }
  }

  /** Sentences for the user on the schema and the role, if they are left. */
  public List<String> remains(Connection connection) throws SQLException {
    List<String> stays = new ArrayList<>();
    if (madeSchema(connection)) {
      stays.add(
          "But the schema %s stays, as %s."
              .formatted(
                  SchemaNames.quote(layout.schema()),
                  anyObject(connection)
                      .map(object -> "it has the " + object.replaceAll("\\p{Cntrl}", "?"))
                      .orElse("this login may not drop it")));
    }
    new LedgerRole(layout).remains(connection).ifPresent(stays::add);
    return stays;
  }

  private Optional<String> anyObject(Connection connection) throws SQLException {
    return Sql.text(connection, OBJECTS, SchemaNames.quote(layout.schema()));
  }

  /** A publication of the schema was made for these tables, if they came with the schema. */
  private boolean mayGo(Connection connection, RunRows rows) throws SQLException {
    for (SqlTable table : SqlTable.values()) {
      if (layout.has(connection, table)
          && rows.tables().stream().noneMatch(found -> found.kind() == table && !found.needed())) {
        return false;
      }
    }
    String published =
        "SELECT 1 FROM "
            + Recipients.publishedSchemas(connection)
            + " WHERE pnnspid = to_regnamespace(?)";
    return rows.foreign(connection).isEmpty()
        && !(madeSchema(connection)
            && Sql.text(connection, published, SchemaNames.quote(layout.schema())).isPresent());
  }

  private boolean madeSchema(Connection connection) throws SQLException {
    String comment = "SELECT obj_description(to_regnamespace(?), 'pg_namespace')";
    return Sql.text(connection, comment, SchemaNames.quote(layout.schema()))
        .equals(Optional.of(MADE_HERE));
  }

  private String unmarked(Connection connection, SqlTable table) throws SQLException {
    return MARK.matcher(comment(connection, table)).replaceFirst("");
  }

  private String comment(Connection connection, SqlTable table) throws SQLException {
    return Sql.text(
            connection,
            "SELECT obj_description(oid, 'pg_class') FROM pg_class"
                + " WHERE relnamespace = to_regnamespace(?) AND relname = ?",
            SchemaNames.quote(layout.schema()),
            table.label())
        .orElse("");
  }

  /** The empty text removes the comment. */
  private void comment(Connection connection, SqlTable table, String text) throws SQLException {
    Sql.execute(
        connection, "COMMENT ON TABLE " + layout.name(table) + " IS " + SchemaNames.literal(text));
  }
}
