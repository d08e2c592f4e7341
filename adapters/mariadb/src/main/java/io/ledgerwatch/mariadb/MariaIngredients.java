package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.mariadb.cluster.Throwaway;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.WriteTargets;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.IngredientSessions;
import io.ledgerwatch.sql.IngredientSql;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Runs tables, shapes and jobs on a member that takes writes. {@link MariaWriter} sends the
 * spellings, and {@link MariaStore} asks the statements.
 */
record MariaIngredients(Product product, Function<StoreSettings, Arrangement> arrangements)
    implements IngredientSupport {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  /** The statements before which the server commits what it has. */
  private static final Pattern COMMITS_FIRST =
      Pattern.compile(
          "(?is)^\\s*(START|BEGIN(?!\\s+NOT)|XA|(CREATE|DROP)(?!\\s+TEMPORARY)|ALTER|RENAME|TRUNCATE"
              + "|(UN)?LOCK|ANALYZE|CHECK|OPTIMIZE|REPAIR|FLUSH|SET\\b.*\\bautocommit)\\b");

  static IngredientSql sql(Database database, MariaOptions options) {
    return new IngredientSql(
        Map.of(
            "schema", database.quoted(),
            "schema_name",
                "_utf8mb4 x'" + HexFormat.of().formatHex(database.name().getBytes(UTF_8)) + "'",
            "isolation", options.isolation(),
            "account", database.name(SqlTable.ACCOUNT),
            "receipt", database.name(SqlTable.RECEIPT),
            "marker", database.name(SqlTable.MARKER)));
  }

  @Override
  public void validate(StoreSettings settings) {
    MariaOptions options = MariaOptions.of(product, settings.options());
    if (options.all().text("setup").isPresent()
        && settings.ingredients().stream()
            .anyMatch(one -> one.kind() != Ingredient.Kind.STATEMENT)) {
      throw new IllegalArgumentException(
          "an ingredient's statements are for Ledgerwatch's own tables, and this plan has a setup");
    }
    for (Ingredient one : settings.ingredients()) {
      sql(Database.of(product, settings), options).validate(one);
      if (one.kind() != Ingredient.Kind.SPELLING) {
        continue;
      }
      if (options.oneString() || options.all().writeEndpoint().isPresent()) {
        throw new IllegalArgumentException(
            "a spelling is sent statement by statement, straight to a member, so it does not go with one_string or a write_endpoint");
      }
      if (one.sql().stream().anyMatch(COMMITS_FIRST.asPredicate())) {
        throw new IllegalArgumentException(
            "the spelling \"%s\" has a statement that commits, before the transfer has its receipt"
                .formatted(one.name()));
      }
    }
  }

  @Override
  public String release(StoreSettings settings) {
    return settings.owned()
        ? Throwaway.release(MariaOptions.of(product, settings.options()))
        : MariaServer.all(product, settings)
            .get(0)
            .once(Arrangement.QUICK, on -> Sql.text(on, "SELECT version()").orElseThrow());
  }

  @Override
  public Session open(StoreSettings settings) {
    Arrangement cluster = arrangements.apply(settings);
    return new OnWriter(
        cluster,
        cluster.writeTargets(),
        sql(Database.of(product, settings), cluster.servers().get(0).options()),
        new IngredientSessions());
  }

  private record OnWriter(
      Arrangement cluster, WriteTargets targets, IngredientSql sql, IngredientSessions sessions)
      implements Session {
    @Override
    public boolean apply(Ingredient ingredient) {
      int member =
          targets.now().stream()
              .findFirst()
              .orElseThrow(
                  () ->
                      new StoreException(
                          StoreException.Kind.UNAVAILABLE, "no member takes writes"));
      List<String> setUp = new ArrayList<>(cluster.session(Arrangement.Purpose.SCHEMA));
      // A job that waits for a table's lock holds up every transfer that comes after it.
      setUp.add("SET SESSION lock_wait_timeout = 3, innodb_lock_wait_timeout = 1");
      setUp.add("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED");
      try {
        return sessions.run(
            ingredient.name(),
            member,
            () ->
                cluster
                    .servers()
                    .get(member)
                    .forTransactions(LIMIT, IngredientSessions.IDLE_LIMIT, setUp),
            connection -> run(connection, ingredient));
      } catch (StoreException e) {
        if (Connections.state(e).startsWith("08")) {
          targets.failed(member);
        }
        throw e;
      }
    }

    private boolean run(Connection connection, Ingredient ingredient) throws SQLException {
      if (ingredient.kind() == Ingredient.Kind.STATEMENT) {
        Sql.execute(connection, "START TRANSACTION");
        sql.run(connection, ingredient);
      } else if (ingredient.kind() == Ingredient.Kind.SPELLING) {
        Sql.execute(connection, "START TRANSACTION");
        Sql.execute(
            connection,
            "INSERT IGNORE INTO %s (id, balance) VALUES (0, 1), (1, 1)"
                .formatted(sql.names().get("account")));
        for (String statement : sql.transfer(ingredient, IngredientSql.SAMPLE_LEGS)) {
          Sql.execute(connection, statement);
        }
      } else {
        // Replication filters judge DDL by the current database.
        Sql.execute(connection, "USE " + sql.names().get("schema"));
        return sql.run(connection, ingredient, OnWriter::requireNoError);
      }
      Sql.execute(connection, "ROLLBACK");
      return true;
    }

    /** {@code OPTIMIZE} and its kin tell of a failure in a row of their answer. */
    private static void requireNoError(ResultSet row) throws SQLException {
      if (row.getMetaData().getColumnCount() == 4
          && row.getMetaData().getColumnLabel(3).equals("Msg_type")
          && row.getString(3).equalsIgnoreCase("error")) {
        throw new SQLException(row.getString(4));
      }
    }

    @Override
    public void close() {
      sessions.close();
      targets.close();
    }
  }
}
