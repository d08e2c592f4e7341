package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.server.Product;

/** The adapter for {@code store.kind = "mysql"}. */
public final class MysqlAdapter extends BinlogAdapter {
  public MysqlAdapter() {
    super(Product.MYSQL);
  }
}
