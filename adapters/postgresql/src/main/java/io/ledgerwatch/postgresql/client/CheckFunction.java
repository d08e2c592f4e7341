package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The function in the run's schema inside which every check is parsed, planned and run. It is a
 * {@code SECURITY DEFINER} of the {@link LedgerRole}, so nothing that a check sets off has the
 * login's rights, and the server lets nothing inside it change its role.
 *
 * <p>A check's text is a parameter. So the driver makes nothing of its semicolons and question
 * marks, and the server, which opens it as a cursor, takes nothing but one query.
 */
record CheckFunction(SchemaNames layout) {
  /** With row security off, the server fails a query from which a policy would hide rows. */
  private static final String CREATE =
      """
      CREATE FUNCTION %s(query text, most int) RETURNS SETOF text[] LANGUAGE plpgsql
      SECURITY DEFINER SET row_security = off SET search_path = %s AS %s""";

  /**
   * A cursor that left the function would run with its reader's rights, so the rows are read here.
   * Only the text of a whole row gives each value as a client would get it. In that text a null is
   * empty, and a value in quotes has its quotes and backslashes doubled.
   */
  private static final String BODY =
      """
      DECLARE c refcursor; r record; names text[]; BEGIN
        IF most < 0 THEN EXECUTE query; RETURN; END IF;
        OPEN c NO SCROLL FOR EXECUTE query;
        IF most IS NULL THEN RETURN; END IF;
        FETCH RELATIVE 0 FROM c INTO r;
        names := ARRAY(SELECT json_object_keys(row_to_json(r)));
        RETURN NEXT names;
        FOR n IN 1..most LOOP
          FETCH c INTO r;
          EXIT WHEN NOT FOUND;
          RETURN NEXT ARRAY(
            SELECT coalesce(regexp_replace(field[1], $$(["\\\\]).$$, $$\\1$$, 'g'), nullif(field[2], ''))
            FROM regexp_matches(r::text, '[(,](?:"((?:[^"]|"")*)"|([^,)"]*))', 'g') AS field
            LIMIT cardinality(names));
        END LOOP;
        CLOSE c;
      END""";

  /** An earlier run may have made it for the other role. */
  static void drop(Connection connection, SchemaNames layout) throws SQLException {
    // A schema that release 0.5.0 left has one for each check, whose name ends in a hash.
    String all =
        "SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = to_regnamespace(?)"
            + " AND proname ~ '^ledgerwatch_check(_[0-9a-f]{32})?$'";
    for (String function :
        Sql.list(connection, row -> row.getString(1), all, SchemaNames.quote(layout.schema()))) {
      Sql.execute(connection, "DROP FUNCTION " + function);
    }
  }

  /** Makes it afresh in the open transaction, or refuses a login that has no such role. */
  void make(Connection connection) throws SQLException {
    drop(connection, layout);
    new LedgerRole(layout)
        .run(
            connection,
            IllegalArgumentException::new,
            asRole -> {
              Sql.execute(
                  asRole, CREATE.formatted(name(), layout.searchPath(), SchemaNames.literal(BODY)));
              Sql.execute(asRole, "REVOKE ALL ON FUNCTION " + name() + " FROM PUBLIC");
            });
  }

  /** Opens a cursor on a query, and reads nothing from it. */
  void open(Connection connection, String query) throws SQLException {
    Sql.text(connection, "SELECT " + name() + "(?, NULL)", query);
  }

  /** Runs a statement of Ledgerwatch's own that gives no rows. */
  void execute(Connection connection, String statement) throws SQLException {
    Sql.text(connection, "SELECT " + name() + "(?, -1)", statement);
  }

  /**
   * The names of a query's columns, and then its first rows. If no row is wanted, the query is
   * planned and not run.
   */
  List<List<@Nullable String>> call(Connection connection, String query, int mostRows)
      throws SQLException {
    return Sql.list(
        connection,
        row -> Arrays.asList((@Nullable String[]) row.getArray(1).getArray()),
        "SELECT " + name() + "(?, ?)",
        query,
        mostRows);
  }

  /** What {@link RoleDependence} has noted of the checks that were prepared, as a JSON object. */
  String notes(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT obj_description(to_regproc(?), 'pg_proc')", name())
        .orElse("{}");
  }

  void note(Connection connection, String notes) throws SQLException {
    execute(connection, "COMMENT ON FUNCTION " + name() + " IS " + SchemaNames.literal(notes));
  }

  String name() {
    return SchemaNames.quote(layout.schema()) + ".ledgerwatch_check";
  }
}
