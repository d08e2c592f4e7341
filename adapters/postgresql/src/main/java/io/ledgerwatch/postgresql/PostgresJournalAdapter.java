package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.jdbc.DialectFile;
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import java.util.List;
import java.util.Optional;

/** The adapter for {@code store.kind = "postgresql"} with {@code store.options.journal = true}. */
public final class PostgresJournalAdapter extends JournalVariant {
  public PostgresJournalAdapter() {
    super(
        new PostgresAdapter(),
        "pooler",
        "pool_mode",
        "batch",
        "wait_for",
        "commit_warning",
        "query_timeout_seconds",
        "wal_budget_mb",
        "raw_wal",
        "subscriber",
        "downstream");
  }

  @Override
  public Store open(StoreSettings settings) {
    return new WithStatements(super.open(settings), new Members(settings), settings.ingredients());
  }

  @Override
  public Optional<IngredientSupport> ingredients() {
    return Optional.of(new PostgresIngredients());
  }

  @Override
  protected Access access(StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    SchemaNames layout = SchemaNames.of(options, settings.prefix());
    return new Access(
        DialectFile.bundled("postgresql"),
        options.all(),
        endpoint ->
            new PostgresServer(
                    Endpoint.parse(List.of(endpoint)).get(0),
                    options,
                    layout,
                    options.all().login())
                ::dialPlainly);
  }
}
