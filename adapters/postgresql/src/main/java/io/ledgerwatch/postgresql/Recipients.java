package io.ledgerwatch.postgresql;

import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Who else would be sent a run's rows. A subscriber that lacks the tables stops for good at the
 * first such row, and its slot then keeps WAL.
 */
final class Recipients {
  /** Only pgoutput goes by publications. Any other plugin is handed every table of a database. */
  private static final String UNASKED =
      """
      WITH run AS (SELECT to_regnamespace(?) AS schema, ? AS is_new)
      SELECT pubname, format('the publication %I (FOR ALL TABLES)', pubname)
        FROM pg_publication WHERE puballtables
      UNION SELECT pubname, format('the publication %I (FOR TABLES IN SCHEMA)', pubname)
        FROM run, pg_publication p JOIN {schemas} ON pnpubid = p.oid
        WHERE is_new AND pnnspid = schema
      UNION SELECT pubname, format('the publication %I (which is given every new table)', pubname)
        FROM run, pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
          JOIN pg_class c ON c.oid = prrelid
        WHERE relnamespace = schema AND is_new
      UNION SELECT slot_name, format('the replication slot %I (plugin %I)', slot_name, plugin)
        FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput'
          AND NOT (temporary AND starts_with(slot_name, 'ledgerwatch_'))
      ORDER BY 2""";

  private Recipients() {}

  private record Recipient(String name, String description) {}

  /**
   * Refuses a database in which the rows would go to anyone who has not asked for them. A
   * publication has asked if it names tables that are there already, or their schema. Any other
   * recipient must be named in the plan.
   *
   * @param tablesAreNew whether this run is the one to make the tables
   */
  static void requireMeant(
      Connection connection, SchemaNames layout, PostgresOptions options, boolean tablesAreNew)
      throws SQLException {
    List<Recipient> unasked =
        Sql.list(
                connection,
                row -> new Recipient(row.getString(1), row.getString(2)),
                UNASKED.replace("{schemas}", Publication.ofSchemas(connection)),
                SchemaNames.quote(layout.schema()),
                tablesAreNew)
            .stream()
            .filter(each -> !each.name.equals(layout.runName()))
            .filter(each -> !options.downstream().contains(each.name))
            .toList();
    if (!unasked.isEmpty()) {
      throw new IllegalArgumentException(
          ("a run's rows would be sent on by %s, and a subscriber that lacks Ledgerwatch's tables"
                  + " would stop for good; choose a store.options.database of its own or, if every"
                  + " receiver has the tables, set store.options.downstream = \"%s\"")
              .formatted(
                  unasked.stream().map(Recipient::description).collect(Collectors.joining(" and ")),
                  unasked.stream().map(Recipient::name).distinct().collect(Collectors.joining(",")))
              .replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
