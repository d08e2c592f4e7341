package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.server.Product;

/** The adapter for {@code store.kind = "mariadb"}. */
public final class MariaAdapter extends BinlogAdapter {
  public MariaAdapter() {
    super(Product.MARIADB);
  }
}
