package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.BinlogEvent;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Where a member's binlog begins, and how it came to begin there.
 *
 * @param sign a text that is cheap to ask for, and changes with all that follows
 * @param listed the commits that the head of the oldest file lists
 * @param seeded those that no file ever listed, as they came before a clone, a dump or a reset
 * @param declared those that someone has added during the run. They do not count, since nothing
 *     tells between which commits they were added
 */
record Beginning(
    Product product,
    GroupNumbers group,
    String sign,
    GtidSet listed,
    GtidSet seeded,
    GtidSet declared,
    Reset reset) {
  /** {@code known} stays once the first file, which alone shows a reset, is purged. */
  static Beginning read(
      Connection connection,
      Product product,
      GroupNumbers group,
      StartingCommits start,
      Reset known)
      throws SQLException {
    String sign = sign(connection, product);
    List<String> files = Binlog.files(connection);
    GtidSet listed = GtidPlace.startOf(connection, files.get(0)).before();
    GtidSet unlogged = GtidSet.parse(product.either("", sign)).without(listed);
    GtidSet declared = start.declared(unlogged, GtidSet.executed(connection, product));
    Reset reset =
        product == Product.MARIADB && BinlogEvent.fileNumber(files.get(0)) == 1
            ? Reset.find(connection, files, listed, start)
            : known;
    return new Beginning(
        product,
        group,
        sign,
        listed,
        unlogged.without(declared).with(reset.forgotten()),
        declared,
        reset);
  }

  /** Whether it still holds, as far as one cheap question tells. */
  boolean holds(Connection connection) throws SQLException {
    return !reset.equals(Reset.UNFINISHED) && sign.equals(sign(connection, product));
  }

  /** Changes whenever a position, or a place in a file, may have come to mean another commit. */
  String identity() {
    return seeded.size() + reset.name();
  }

  long newest(GtidSet executed) {
    return Reign.end(group.settled(executed.without(declared).with(reset.forgotten())));
  }

  GtidPlace startOf(Connection connection, String file) throws SQLException {
    return GtidPlace.startOf(connection, file).alsoAfter(seeded);
  }

  /** MariaDB keeps no record of a clone or a dump, but either makes its tables anew. */
  CopyState state(CopyState tokens) {
    long start = Reign.end(group.filled(listed.with(seeded)).size());
    long began = listed.size() == 0 ? start : Reign.end(seeded.size());
    return new CopyState(
        tokens.life(),
        tokens.tail(),
        product.either(tokens.history() + reset.name(), "after " + seeded.size()),
        start,
        tokens.mayGoBack(),
        List.of(),
        product.either(CopyState.NOT_RECORDED, began));
  }

  /** MySQL's {@code gtid_purged}, or the first events of MariaDB's oldest file. */
  private static String sign(Connection connection, Product product) throws SQLException {
    return product == Product.MYSQL
        ? Sql.text(connection, "SELECT @@global.gtid_purged").orElse("")
        : Sql.list(connection, row -> row.getString("Info"), "SHOW BINLOG EVENTS LIMIT 5")
            .toString();
  }
}
