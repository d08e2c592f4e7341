package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.cluster.LocalPostgres;
import io.ledgerwatch.postgresql.history.FileListing;
import io.ledgerwatch.sql.IngredientSessions;
import io.ledgerwatch.sql.IngredientSql;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Runs tables, shapes and jobs. {@link SpelledSender} sends the spellings, and {@link
 * PostgresStore} asks the statements.
 */
final class PostgresIngredients implements IngredientSupport {
  private static final Pattern BANK_TABLE = Pattern.compile("\\{(account|receipt|marker)}");
  private static final Pattern ROW_SECURITY =
      Pattern.compile("(?i)" + BANK_TABLE + "[^;]*ENABLE\\s+ROW\\s+LEVEL\\s+SECURITY");

  static IngredientSql sql(SchemaNames layout) {
    return new IngredientSql(
        Map.of(
            "schema", SchemaNames.quote(layout.schema()),
            "schema_oid",
                "to_regnamespace(%s)"
                    .formatted(SchemaNames.literal(SchemaNames.quote(layout.schema()))),
            "account_oid",
                "to_regclass(%s)".formatted(SchemaNames.literal(layout.name(SqlTable.ACCOUNT))),
            "account", layout.name(SqlTable.ACCOUNT),
            "receipt", layout.name(SqlTable.RECEIPT),
            "marker", layout.name(SqlTable.MARKER)));
  }

  @Override
  public void validate(StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    if (options.all().text("setup").isPresent()
        && settings.ingredients().stream()
            .anyMatch(one -> one.kind() != Ingredient.Kind.STATEMENT)) {
      throw new IllegalArgumentException(
          "an ingredient's statements are for Ledgerwatch's own tables, and this plan has a setup");
    }
    boolean needsProcedure =
        options.transfersApart()
            || options.hasOwnPooler()
            || !options.waitsForEach()
            || options.all().text("batch").isPresent()
            || options.queryTimeout() > 0;
    for (Ingredient ingredient : settings.ingredients()) {
      sql(SchemaNames.of(options, settings.prefix())).validate(ingredient);
      if (needsProcedure && ingredient.kind() == Ingredient.Kind.SPELLING) {
        throw new IllegalArgumentException(
            "a spelling sends each transfer by itself, straight to the primary, so it does not go with a pooler, batch, wait_for or query_timeout_seconds");
      }
    }
  }

  /** A check runs as a role that may have no row hidden from it, and may not bypass a policy. */
  @Override
  public void validateBesideChecks(StoreSettings settings) {
    for (Ingredient one : settings.ingredients()) {
      if (one.sql().stream().anyMatch(ROW_SECURITY.asPredicate())) {
        throw new IllegalArgumentException(
            "\"%s\" turns on row security, under which the plan's checks cannot read the table"
                .formatted(one.name()));
      }
    }
  }

  @Override
  public String release(StoreSettings settings) {
    if (settings.owned()) {
      return LocalPostgres.release(settings).toString();
    }
    try (Members members = new Members(settings)) {
      return members
          .primary()
          .call(PostgresServer.QUICK, on -> on.getMetaData().getDatabaseMajorVersion() + ".0");
    }
  }

  @Override
  public Session open(StoreSettings settings) {
    return new OnPrimary(new Members(settings));
  }

  private static final class OnPrimary implements Session {
    private final Members members;
    private final IngredientSessions sessions = new IngredientSessions();

    OnPrimary(Members members) {
      this.members = members;
    }

    @Override
    public boolean apply(Ingredient ingredient) {
      PostgresServer server = members.primary();
      if (mayRewriteTheBank(ingredient) && !server.options().keepsJournal()) {
        // The raw WAL names only files, so none may come and go without being listed.
        server.run(PostgresServer.USUAL, on -> FileListing.update(on, server.layout()));
      }
      return sessions.run(
          ingredient.name(),
          server,
          () -> (ingredient.onFollower() ? LocalPostgres.asSuperuser(server) : server).asGuest(),
          connection -> run(connection, ingredient, server.layout()));
    }

    private static boolean mayRewriteTheBank(Ingredient job) {
      return job.kind() == Ingredient.Kind.UPKEEP
          && !job.onFollower()
          && job.sql().stream().anyMatch(BANK_TABLE.asPredicate());
    }

    private static boolean run(Connection connection, Ingredient ingredient, SchemaNames layout)
        throws SQLException {
      IngredientSql sql = sql(layout);
      PostgresServer.limit(connection, PostgresServer.SLOW);
      // A job that waits for a lock holds up every transfer that comes after it.
      Sql.execute(
          connection,
          "SET lock_timeout = '1s'; SET idle_in_transaction_session_timeout = "
              + IngredientSessions.IDLE_LIMIT.toMillis());
      if (ingredient.kind() != Ingredient.Kind.SPELLING
          && ingredient.kind() != Ingredient.Kind.STATEMENT) {
        return sql.run(connection, ingredient);
      }
      Sql.execute(connection, "BEGIN; SET LOCAL search_path = pg_catalog");
      if (ingredient.kind() == Ingredient.Kind.STATEMENT) {
        sql.run(connection, ingredient);
      } else {
        Sql.execute(
            connection,
            "INSERT INTO %s (id, balance) VALUES (0, 1), (1, 1) ON CONFLICT DO NOTHING"
                .formatted(layout.name(SqlTable.ACCOUNT)));
        for (String statement : sql.transfer(ingredient, IngredientSql.SAMPLE_LEGS)) {
          Sql.execute(connection, statement);
        }
      }
      Sql.execute(connection, "ROLLBACK");
      return true;
    }

    @Override
    public void close() {
      sessions.close();
      members.close();
    }
  }
}
