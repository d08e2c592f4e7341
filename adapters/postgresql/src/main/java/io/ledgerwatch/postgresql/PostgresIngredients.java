package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.cluster.LocalPostgres;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.IngredientSql;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Runs shapes and upkeep jobs on the primary. {@link SpelledSender} sends the spellings. */
final class PostgresIngredients implements IngredientSupport {
  static IngredientSql sql(SchemaNames layout) {
    return new IngredientSql(
        Map.of(
            "schema", SchemaNames.quote(layout.schema()),
            "account", layout.name(SqlTable.ACCOUNT),
            "receipt", layout.name(SqlTable.RECEIPT),
            "marker", layout.name(SqlTable.MARKER)));
  }

  @Override
  public void validate(StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    if (options.all().text("setup").isPresent()) {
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
    private final Set<Connection> busy = ConcurrentHashMap.newKeySet();

    OnPrimary(Members members) {
      this.members = members;
    }

    /** Each time has a session of its own, so that what one job sets does not reach the next. */
    @Override
    public void apply(Ingredient ingredient) {
      PostgresServer primary = members.primary();
      IngredientSql sql = sql(primary.layout());
      // A job that waits for a lock holds up every transfer that comes after it.
      List<String> statements = new ArrayList<>(List.of("SET lock_timeout = '1s'"));
      if (ingredient.kind() == Ingredient.Kind.SPELLING) {
        statements.add("BEGIN; SET LOCAL search_path = pg_catalog");
        statements.add(
            "INSERT INTO %s (id, balance) VALUES (0, 1), (1, 1) ON CONFLICT DO NOTHING"
                .formatted(primary.layout().name(SqlTable.ACCOUNT)));
        statements.addAll(sql.transfer(ingredient, IngredientSql.SAMPLE_LEGS));
        statements.add("ROLLBACK");
      } else {
        statements.addAll(sql.job(ingredient));
      }
      try (Connections session = primary.asGuest()) {
        session.call(connection -> run(connection, statements));
      }
    }

    private boolean run(Connection connection, List<String> statements) throws SQLException {
      busy.add(connection);
      try {
        PostgresServer.limit(connection, PostgresServer.SLOW);
        for (String statement : statements) {
          Sql.execute(connection, statement);
        }
        return true;
      } finally {
        busy.remove(connection);
      }
    }

    @Override
    public void close() {
      busy.forEach(Connections::abort);
      members.close();
    }
  }
}
