package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The triggers that write a {@link TriggerJournal}. A table that is swapped in has none, and anyone
 * may disable them. So no transaction of the run's commits without them, and each heartbeat puts
 * them back.
 */
public record ListingTriggers(SchemaNames layout) {
  /**
   * It has the writer's rights, as a ledger's types and casts must never get the login's. A swap
   * may leave it on a table that is not the bank's yet, or not any more.
   */
  private static final String LISTER =
      """
      BEGIN
        IF current_setting('ledgerwatch.filling', true) = 'on'
            OR coalesce(pg_partition_root(TG_RELID), TG_RELID) IS DISTINCT FROM to_regclass(%5$s) THEN
          RETURN NULL;
        END IF;
        IF OLD.%3$s = NEW.%3$s THEN
          INSERT INTO %1$s (kind, row_id, before, after)
            VALUES (%2$d, NEW.%3$s, coalesce(OLD.%4$s::text, 'NULL'), coalesce(NEW.%4$s::text, 'NULL'));
          RETURN NULL;
        END IF;
        IF TG_OP <> 'INSERT' THEN
          INSERT INTO %1$s (kind, row_id, before) VALUES (%2$d, OLD.%3$s, coalesce(OLD.%4$s::text, 'NULL'));
        END IF;
        IF TG_OP <> 'DELETE' THEN
          INSERT INTO %1$s (kind, row_id, after) VALUES (%2$d, NEW.%3$s, coalesce(NEW.%4$s::text, 'NULL'));
        END IF;
        RETURN NULL;
      END""";

  private static final Trigger OF_CHANGES =
      new Trigger("ledgerwatch_journal", "UPDATE OR DELETE", "");

  /**
   * A condition spares the fill a call for each row. But it is parsed for each statement, so
   * updates have none.
   */
  private static final Trigger OF_INSERTS =
      new Trigger(
          "ledgerwatch_journal_insert",
          "INSERT",
          "WHEN (current_setting('ledgerwatch.filling', true) IS DISTINCT FROM 'on')");

  private static final List<Trigger> BOTH = List.of(OF_CHANGES, OF_INSERTS);

  /** Neither statement waits for readers, or ends a standby's snapshots. */
  private static final String RESTORE_ONE =
      """
      SELECT tgenabled IN ('O', 'A') INTO fires FROM pg_trigger
        WHERE tgrelid = to_regclass(%1$s) AND tgname = '%3$s';
      IF fires OR to_regclass(%1$s) IS NULL THEN
      ELSIF FOUND THEN ALTER TABLE %2$s ENABLE TRIGGER %3$s;
      ELSE CREATE TRIGGER %3$s AFTER %4$s ON %2$s FOR EACH ROW %5$s EXECUTE FUNCTION %6$s();
      END IF;
      """;

  /** The transaction has locked the tables that it wrote, so their triggers are as it met them. */
  private static final String END =
      """
      DECLARE tables oid[] := array_remove(ARRAY[%s]::oid[], NULL);
      BEGIN
        %s
        RETURN 2 * cardinality(tables) = (SELECT count(*) FROM pg_trigger
          WHERE tgrelid = ANY (tables) AND tgname IN (%s) AND tgenabled IN ('O', 'A'));
      END""";

  private record Trigger(String name, String events, String condition) {}

  /**
   * A call that must be a transaction's last step, and says whether that may commit. A setup's code
   * may wait for another transaction after its last listed write, as at a unique index. So there
   * the call also draws the commit's id, with a journal row that lists nothing.
   */
  public String end() {
    return function("end") + "()";
  }

  /** A call that makes or enables the triggers that a table lacks. */
  String restore() {
    return function("restore") + "()";
  }

  void create(Connection connection, String journal) throws SQLException {
    StringBuilder restoring = new StringBuilder();
    List<String> tables = new ArrayList<>();
    for (SqlTable table : SqlTable.values()) {
      String name = SchemaNames.literal(layout.name(table));
      String body =
          LISTER.formatted(
              journal,
              Keys.table(table.key(0)),
              layout.quotedId(table),
              layout.quotedColumn(table),
              name);
      define(connection, lister(table) + "() RETURNS trigger", body);
      tables.add("to_regclass(" + name + ")");
      for (Trigger one : BOTH) {
        restoring.append(
            RESTORE_ONE.formatted(
                name, layout.name(table), one.name, one.events, one.condition, lister(table)));
      }
    }
    String drawing =
        layout.columns().setup().isPresent() ? "INSERT INTO " + journal + " DEFAULT VALUES;" : "";
    String names = BOTH.stream().map(one -> "'" + one.name + "'").collect(Collectors.joining(", "));
    String ownPath = " SET search_path = pg_catalog";
    define(
        connection,
        end() + " RETURNS boolean" + ownPath,
        END.formatted(String.join(", ", tables), drawing, names));
    define(
        connection,
        restore() + " RETURNS void" + ownPath,
        "DECLARE fires boolean; BEGIN " + restoring + " END");
    Sql.execute(connection, "SELECT " + restore());
  }

  void drop(Connection connection) throws SQLException {
    Sql.execute(connection, "DROP FUNCTION IF EXISTS " + end() + ", " + restore());
    for (SqlTable table : SqlTable.values()) {
      Sql.execute(connection, "DROP FUNCTION IF EXISTS " + lister(table) + "() CASCADE");
    }
  }

  String function(String name) {
    return SchemaNames.quote(layout.schema()) + ".ledgerwatch_" + name;
  }

  private String lister(SqlTable table) {
    return function("list_" + table.label());
  }

  private static void define(Connection connection, String head, String body) throws SQLException {
    Sql.execute(
        connection,
        "CREATE FUNCTION " + head + " LANGUAGE plpgsql AS " + SchemaNames.literal(body));
  }
}
