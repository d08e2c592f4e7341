package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Who else PostgreSQL would send a run's rows. A subscriber that lacks the tables stops for good at
 * the first such row, and its slot then keeps WAL.
 */
public final class Recipients {
  /** It names the publications and slots whose receivers have the run's tables. */
  public static final String OPTION = "downstream";

  /** Only pgoutput goes by publications. Any other plugin is handed every table of a database. */
  private static final String UNASKED =
      """
      WITH run AS (SELECT coalesce(relnamespace, to_regnamespace(nullif(?, ''))) AS schema, c.oid AS sole, ? AS is_new
        FROM (SELECT to_regclass(nullif(?, '')) AS id) AS given LEFT JOIN pg_class c ON c.oid = id)
      SELECT pubname, format('the publication %I (FOR ALL TABLES)', pubname)
        FROM pg_publication WHERE puballtables
      UNION SELECT pubname, format('the publication %I (FOR TABLES IN SCHEMA)', pubname)
        FROM run, pg_publication p JOIN {schemas} ON pnpubid = p.oid
        WHERE is_new AND pnnspid = schema
      UNION SELECT pubname, format('the publication %I (which is given every new table)', pubname)
        FROM run, pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
          JOIN pg_class c ON c.oid = prrelid
        WHERE relnamespace = schema AND is_new AND c.oid = coalesce(sole, c.oid)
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
   * @param schema the run's, with its quotes
   * @param ownName that of the run's own publication and slot
   * @param tablesAreNew whether this run is the one to make the tables
   */
  public static void requireMeant(
      Connection connection, String schema, String ownName, Options options, boolean tablesAreNew)
      throws SQLException {
    require(connection, schema, "", ownName, options, tablesAreNew);
  }

  /**
   * The same for one new table, in a schema that may have anyone's. It is one that no follower
   * needs, so a publication that is given only the tables of the bank is no objection.
   */
  static void requireMeant(Connection connection, String table, Options options)
      throws SQLException {
    require(connection, "", table, "", options, true);
  }

  /** The catalog of the schemas that are published whole, which is empty before release 15. */
  public static String publishedSchemas(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= 15
        ? "pg_publication_namespace"
        : "(SELECT 0::oid AS pnpubid, 0::oid AS pnnspid WHERE false) AS none";
  }

  private static void require(
      Connection connection,
      String schema,
      String table,
      String ownName,
      Options options,
      boolean isNew)
      throws SQLException {
    List<String> meant = List.of(options.text(OPTION).orElse("").strip().split("\\s*,\\s*", -1));
    List<Recipient> unasked =
        Sql.list(
                connection,
                row -> new Recipient(row.getString(1), row.getString(2)),
                UNASKED.replace("{schemas}", publishedSchemas(connection)),
                schema,
                isNew,
                table)
            .stream()
            .filter(each -> !each.name.equals(ownName) && !meant.contains(each.name))
            .toList();
    if (!unasked.isEmpty()) {
      throw new IllegalArgumentException(
          ("a run's rows would be sent on by %s, and a subscriber that lacks Ledgerwatch's tables"
                  + " would stop for good; choose a database of its own or, if every"
                  + " receiver has the tables, set store.options.downstream = \"%s\"")
              .formatted(
                  unasked.stream().map(Recipient::description).collect(Collectors.joining(" and ")),
                  unasked.stream().map(Recipient::name).distinct().collect(Collectors.joining(",")))
              .replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
