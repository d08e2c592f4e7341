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
  /** The table that has a name, or the one table under the view that has taken that name. */
  private static final String TABLE_BEHIND =
      """
      coalesce((SELECT min(refobjid) FROM pg_rewrite r JOIN pg_depend ON objid = r.oid
        WHERE ev_class = to_regclass(%1$s) AND rulename = '_RETURN' AND refobjid <> ev_class
          AND classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass
        HAVING min(refobjid) = max(refobjid)), to_regclass(%1$s)::oid)""";

  /**
   * It has the writer's rights, as a ledger's types and casts must never get the login's. A swap
   * may leave it on a table that is not the bank's yet, or not any more. The name is tried first,
   * which spares each row a query.
   */
  private static final String LISTER =
      """
      BEGIN
        IF current_setting('ledgerwatch.filling', true) = 'on' THEN
          RETURN NULL;
        ELSIF coalesce(pg_partition_root(TG_RELID), TG_RELID) = to_regclass(%5$s) THEN
        ELSIF coalesce(pg_partition_root(TG_RELID), TG_RELID) IS DISTINCT FROM %6$s THEN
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

  /**
   * A table that has become a partition must give up its own trigger before it can get its
   * parent's. Only that step waits for readers, or ends a standby's snapshots. The parent is locked
   * first, as writers lock it first.
   */
  private static final String RESTORE_ONE =
      """
      target := %1$s;
      SELECT tgenabled IN ('O', 'A') INTO fires FROM pg_trigger
        WHERE tgrelid = target AND tgname = '%2$s';
      IF fires OR target IS NULL THEN
      ELSIF FOUND THEN EXECUTE format('ALTER TABLE %%s ENABLE TRIGGER %2$s', target);
      ELSE
        EXECUTE format('LOCK %%s IN SHARE ROW EXCLUSIVE MODE', target);
        FOR part IN SELECT relid FROM pg_partition_tree(target) WHERE level > 0 ORDER BY level LOOP
          EXECUTE format('DROP TRIGGER IF EXISTS %2$s ON %%s', part);
        END LOOP;
        EXECUTE format('CREATE TRIGGER %2$s AFTER %3$s ON %%s FOR EACH ROW %%s EXECUTE FUNCTION %%s()',
          target, %4$s, %5$s);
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
      String behind = TABLE_BEHIND.formatted(name);
      String body =
          LISTER.formatted(
              journal,
              Keys.table(table.key(0)),
              layout.quotedId(table),
              layout.quotedColumn(table),
              name,
              behind);
      define(connection, lister(table) + "() RETURNS trigger", body);
      tables.add(behind);
      for (Trigger one : BOTH) {
        restoring.append(
            RESTORE_ONE.formatted(
                behind,
                one.name,
                one.events,
                SchemaNames.literal(one.condition),
                SchemaNames.literal(lister(table))));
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
        "DECLARE fires boolean; target regclass; part regclass; BEGIN " + restoring + " END");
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
