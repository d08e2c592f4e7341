package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;

/**
 * The run's publication. The first line of its comment is a seal, which names the transactions that
 * wrote its rows in the catalog. Any later change breaks it, also one that is undone. The second
 * line is a note on the slot of the same name, the third its {@link Origin}, and the fourth lists
 * the files that its tables have had.
 *
 * <p>From release 18, a table with {@code REPLICA IDENTITY FULL} takes no update while a
 * publication leaves a generated column of it out, and a virtual one cannot be published. So the
 * publication may be silent: it names the tables and publishes nothing, and the history comes from
 * the raw WAL.
 */
public record Publication(String name) {
  private static final String SEAL =
      "concat_ws(' ', 'Made by Ledgerwatch:', p.oid, p.xmin, (SELECT string_agg("
          + "prrelid || '/' || r.xmin, ' ' ORDER BY prrelid) FROM pg_publication_rel r"
          + " WHERE prpubid = p.oid))";

  /** Where a subscription last finished copying one of its tables; null if none has. */
  private static final String COPIED =
      "(SELECT ' @' || max(srsublsn) FROM pg_publication_rel"
          + " JOIN pg_subscription_rel ON srrelid = prrelid WHERE prpubid = p.oid)";

  /** Each read of the history asks for it, and {@code obj_description} is planned at every call. */
  private static final String COMMENT =
      "coalesce((SELECT description FROM pg_description"
          + " WHERE objoid = p.oid AND classoid = 'pg_publication'::regclass), '')";

  private static final String ITSELF = " FROM pg_publication p WHERE pubname = ?";

  private static final String CLUSTER = "(pg_control_system()).system_identifier::text";
  private static final String ORIGIN = "split_part(" + COMMENT + ", E'\\n', 3), " + CLUSTER;

  private static final String PUBLISHABLE =
      "SELECT count(*) = 3 AND has_database_privilege(current_database(), 'CREATE') FROM pg_class"
          + " WHERE relreplident = 'f' AND relkind IN ('r', 'p') AND relpersistence = 'p'"
          + " AND NOT EXISTS (SELECT FROM pg_class leaf, pg_partition_ancestors(leaf.oid) above"
          + " WHERE leaf.relispartition AND leaf.relkind NOT IN ('i', 'I', 'p') AND above = pg_class.oid"
          + " AND (leaf.relreplident <> 'f' OR leaf.relpersistence <> 'p'))"
          + " AND pg_has_role(relowner, 'USAGE') AND";

  /** A condition on the table {@code c}. */
  private static final String HAS_VIRTUAL_COLUMN =
      "EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v')";

  /** What a role lacks unless it {@link #canPublish}. */
  public static final String NEEDS =
      "needs to own the three tables, with REPLICA IDENTITY FULL, and CREATE on the database";

  /**
   * Each table that is there must be in it. One that has been dropped has left the seal's list, and
   * that is damage for the audit to find. A change whose commit still waits for a standby is in the
   * WAL, though no query shows it yet.
   */
  private static final String STATE =
      """
      WITH p AS (SELECT oid, xmin, xmax, pubupdate FROM pg_publication WHERE pubname = ?),
        r AS (SELECT prrelid, r.xmin, r.xmax FROM p JOIN pg_publication_rel r ON prpubid = p.oid),
        seal AS (SELECT split_part({comment}, E'\\n', 1) || ' ' AS text FROM p)
      SELECT CASE
        WHEN NOT starts_with(text, concat_ws(' ', 'Made by Ledgerwatch:', p.oid, p.xmin, ''))
          THEN 'altered'
        WHEN swapped IS NOT NULL THEN swapped
        WHEN unsealed THEN 'altered'
        WHEN EXISTS (SELECT FROM r JOIN pg_subscription_rel ON srrelid = prrelid
          WHERE srsubstate <> 'r') THEN 'open'
        WHEN strpos(text, {copied} || ' ') = 0 THEN 'copied'
        WHEN EXISTS (SELECT FROM (SELECT xmax FROM p UNION ALL SELECT xmax FROM r) AS rows (writer)
          WHERE CASE WHEN writer = '0' THEN false
            ELSE EXISTS (SELECT FROM pg_locks WHERE transactionid = writer) END)
          THEN 'open'
        WHEN pubupdate AND has_virtual THEN 'virtual'
        ELSE 'whole' END, {origin}
      FROM p, seal, LATERAL (
        SELECT min(relname::text) FILTER (WHERE strpos(text, ' ' || c.oid || '/') = 0),
          bool_or((strpos(text, ' ' || prrelid || '/' || r.xmin || ' ') > 0) IS NOT TRUE),
          bool_or({virtual})
        FROM pg_class c LEFT JOIN r ON prrelid = c.oid WHERE {tables}) AS now (swapped, unsealed, has_virtual)"""
          .replace("{virtual}", HAS_VIRTUAL_COLUMN)
          .replace("{copied}", COPIED)
          .replace("{origin}", ORIGIN)
          .replace("{comment}", COMMENT);

  /**
   * Whether it has given every change to the tables since its origin.
   *
   * @param breach why not; empty if it has
   * @param open whether someone is altering it now, or a subscription is copying its tables
   */
  public record State(Origin origin, String breach, boolean open) {}

  public static Publication of(SchemaNames layout) {
    return new Publication(layout.runName());
  }

  public boolean exists(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT 1" + ITSELF, name).isPresent();
  }

  public static boolean canPublish(Connection connection, SchemaNames layout) throws SQLException {
    return Sql.list(connection, row -> row.getBoolean(1), PUBLISHABLE + layout.inCatalog()).get(0);
  }

  /** Makes it, or gives it the tables that have been made again, and seals it. */
  public void publish(Connection connection, SchemaNames layout, boolean onFollower)
      throws SQLException {
    if (exists(connection)) {
      Sql.execute(connection, "ALTER PUBLICATION " + name + " SET TABLE " + layout.tablesAlone());
      setLine(connection, 1, seal(connection, SEAL));
    } else {
      create(connection, layout, onFollower, "", new Origin(cluster(connection), 0, 0, ""));
    }
  }

  /**
   * Makes it, with the note on its slot and its {@link Origin}. On a follower it is silent before
   * there is any virtual column, as one refused update can stop the user's subscription for good.
   */
  public void create(
      Connection connection, SchemaNames layout, boolean onFollower, String note, Origin origin)
      throws SQLException {
    String options = "publish_via_partition_root";
    if (mindsGeneratedColumns(connection)) {
      String virtual =
          "SELECT 1 FROM pg_class c WHERE " + HAS_VIRTUAL_COLUMN + " AND" + layout.inCatalog();
      options +=
          onFollower || Sql.text(connection, virtual).isPresent()
              ? ", publish = ''"
              : ", publish_generated_columns = stored";
    }
    Sql.execute(
        connection,
        "CREATE PUBLICATION %s FOR TABLE %s WITH (%s)"
            .formatted(name, layout.tablesAlone(), options));
    comment(connection, seal(connection, SEAL), note, origin.line(), "");
  }

  /** Whether the server's publications must have their tables' generated columns. */
  public static boolean mindsGeneratedColumns(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= 18;
  }

  /** False if it is silent, or gone. */
  public boolean givesChanges(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT 1" + ITSELF + " AND pubupdate", name).isPresent();
  }

  /** The system identifier of the server's cluster. */
  public static String cluster(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT " + CLUSTER).orElseThrow();
  }

  public boolean isOthers(Connection connection) throws SQLException {
    return Sql.text(
            connection, "SELECT 1" + ITSELF + " AND NOT pg_has_role(pubowner, 'USAGE')", name)
        .isPresent();
  }

  public Query<Origin> origin() {
    return Query.rows(row -> origin(row, 1), "SELECT " + ORIGIN + ITSELF, name)
        .map(all -> all.stream().findFirst().orElse(Origin.UNKNOWN));
  }

  public Origin origin(Connection connection) throws SQLException {
    return origin().on(connection);
  }

  private static Origin origin(ResultSet row, int column) throws SQLException {
    return Origin.parse(row.getString(column)).seenIn(row.getString(column + 1));
  }

  private String seal(Connection connection, String expression) throws SQLException {
    return Sql.text(connection, "SELECT concat(" + expression + ", " + COPIED + ")" + ITSELF, name)
        .orElseThrow();
  }

  public void drop(Connection connection) throws SQLException {
    Sql.execute(connection, "DROP PUBLICATION IF EXISTS " + name);
  }

  /**
   * The server leaves changes out with no error while a table is out of it and, from release 18, if
   * it is dropped.
   */
  public Query<State> state(SchemaNames layout) {
    return Query.rows(this::state, STATE.replace("{tables}", layout.inCatalog()), name)
        .and(hasItsSlot(), (states, hasSlot) -> states.isEmpty() ? gone(hasSlot) : states.get(0));
  }

  public State state(Connection connection, SchemaNames layout) throws SQLException {
    return state(layout).on(connection);
  }

  private State gone(boolean hasItsSlot) {
    String breach =
        hasItsSlot
            ? altered()
            : "the run's publication "
                + name
                + " and its slot are gone, as after a cut-over to another cluster";
    return new State(Origin.UNKNOWN, breach, false);
  }

  /** No dump has a slot. */
  public Query<Boolean> hasItsSlot() {
    return Query.row(
        row -> row.getBoolean(1),
        "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ?)",
        name);
  }

  private String altered() {
    return "the run's publication " + name + " was dropped or altered";
  }

  private State state(ResultSet row) throws SQLException {
    Origin origin = origin(row, 2);
    String state = row.getString(1);
    String breach =
        switch (state) {
          case "whole", "open" -> "";
          case "altered" -> altered();
          case "virtual" -> "a table has got a virtual column, which cannot be published";
          case "copied" -> Subscription.RELOADED;
          default ->
              "the table " + state + " was swapped for another, whose changes were not published";
        };
    boolean moved = !origin.cluster().isEmpty() && !origin.cluster().equals(row.getString(3));
    return new State(origin, moved ? origin.cause() : breach, state.equals("open"));
  }

  /** The empty text if there is none. */
  public Query<String> note() {
    return line(2);
  }

  public void note(Connection connection, String note) throws SQLException {
    setLine(connection, 2, note);
  }

  /** The empty text if there are none. */
  public Query<String> listings() {
    return line(4);
  }

  public void listings(Connection connection, String listings) throws SQLException {
    setLine(connection, 4, listings);
  }

  /** Does nothing unless it is there, and is this role's. */
  private void setLine(Connection connection, int number, String text) throws SQLException {
    Optional<String> old =
        Sql.text(
            connection, "SELECT " + COMMENT + ITSELF + " AND pg_has_role(pubowner, 'USAGE')", name);
    if (old.isPresent()) {
      String[] lines = Arrays.copyOf((old.get() + "\n\n\n").split("\n", -1), 4);
      lines[number - 1] = text;
      comment(connection, lines);
    }
  }

  private Query<String> line(int number) {
    return Query.rows(
            row -> row.getString(1),
            "SELECT split_part(" + COMMENT + ", E'\\n', ?)" + ITSELF,
            number,
            name)
        .map(lines -> lines.isEmpty() ? "" : lines.get(0));
  }

  private void comment(Connection connection, String... lines) throws SQLException {
    String text = String.join("\n", lines);
    Sql.execute(connection, "COMMENT ON PUBLICATION " + name + " IS " + SchemaNames.literal(text));
  }
}
