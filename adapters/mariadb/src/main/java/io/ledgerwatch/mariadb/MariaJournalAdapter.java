package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.jdbc.Access;
import io.ledgerwatch.jdbc.DialectFile;
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import java.util.List;

/** The adapters for MariaDB and MySQL with {@code store.options.journal = true}. */
public abstract class MariaJournalAdapter extends JournalVariant {
  private final Product product;

  /** For {@code store.kind = "mariadb"}. */
  public static final class OnMariadb extends MariaJournalAdapter {
    public OnMariadb() {
      super(new MariaAdapter(), Product.MARIADB);
    }
  }

  /** For {@code store.kind = "mysql"}. */
  public static final class OnMysql extends MariaJournalAdapter {
    public OnMysql() {
      super(new MysqlAdapter(), Product.MYSQL);
    }
  }

  private MariaJournalAdapter(StoreAdapter usual, Product product) {
    super(usual, "one_string", "two_phase", "sync_wait", "fresh_reads");
    this.product = product;
  }

  @Override
  protected Access access(StoreSettings settings) {
    MariaOptions options = MariaOptions.of(product, settings.options());
    if (settings.owned() && options.replication() == ReplicationMode.GALERA) {
      throw new IllegalArgumentException(
          "store.options.journal needs a cluster with one writer; set store.options.replication = \"semi-sync\" or \"async\"");
    }
    Database database = Database.of(product, settings);
    return Access.of(
            DialectFile.bundled(product.kind()),
            settings.prefix(),
            options.all(),
            endpoint ->
                MariaServer.all(product, settings.at(List.of(endpoint))).get(0)::dialPlainly)
        .readAs(database, MariaIngredients.sql(database, options));
  }
}
