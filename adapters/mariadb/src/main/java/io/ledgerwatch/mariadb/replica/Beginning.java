package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.BinlogEvent;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a member's binlog begins, and how it came to begin there.
 *
 * @param sign a text that is cheap to ask for, and changes with all that follows
 * @param listed the commits that the head of the oldest file lists
 */
record Beginning(
    Product product,
    GroupNumbers group,
    String sign,
    GtidSet listed,
    Unlogged unlogged,
    Reset reset) {
  /** {@code last} is this process's last, which may know what the member no longer shows. */
  static Beginning read(
      Connection connection,
      Product product,
      GroupNumbers group,
      StartingCommits start,
      Supplier<GtidSet> loggedElsewhere,
      @Nullable Beginning last)
      throws SQLException {
    String sign = sign(connection, product);
    List<String> files = Binlog.files(connection);
    GtidSet listed = GtidPlace.startOf(connection, files.get(0)).before();
    Unlogged unlogged =
        product == Product.MARIADB
            ? Unlogged.NONE
            : (last == null ? Unlogged.NONE : last.unlogged)
                .then(
                    GtidSet.parse(sign).without(listed),
                    GtidSet.executed(connection, product),
                    start,
                    Unlogged.cloned(connection),
                    loggedElsewhere);
    Reset known = last == null ? Reset.NONE : last.reset;
    Reset reset =
        product == Product.MARIADB && BinlogEvent.fileNumber(files.get(0)) == 1
            ? Reset.find(connection, files, listed, start)
            : known;
    return new Beginning(product, group, sign, listed, unlogged, reset);
  }

  /** The commits that no file ever listed, as they came before a clone, a dump or a reset. */
  private GtidSet seeded() {
    return unlogged.copied().with(reset.forgotten());
  }

  /** Whether it still holds, as far as one cheap question tells. */
  boolean holds(Connection connection) throws SQLException {
    return !reset.equals(Reset.UNFINISHED)
        && unlogged.canBeRecognised()
        && sign.equals(sign(connection, product));
  }

  /** Changes whenever a position, or a place in a file, may have come to mean another commit. */
  String identity() {
    return seeded().size() + reset.name();
  }

  long newest(GtidSet executed) {
    return Reign.end(group.settled(executed.without(unlogged.declared()).with(reset.forgotten())));
  }

  GtidPlace startOf(Connection connection, String file) throws SQLException {
    return GtidPlace.startOf(connection, file).alsoAfter(seeded());
  }

  /** MariaDB keeps no record of a clone or a dump, but either makes its tables anew. */
  CopyState state(CopyState tokens) {
    long start = Reign.end(group.filled(listed.with(seeded())).size());
    long began = listed.size() == 0 ? start : Reign.end(seeded().size());
    return new CopyState(
        tokens.life(),
        tokens.tail(),
        product.either(tokens.history() + reset.name(), "after " + seeded().size()),
        start,
        tokens.mayGoBack(),
        List.of(),
        product.either(CopyState.NOT_RECORDED, began));
  }

  /** MySQL's {@code gtid_purged}, or the first events of MariaDB's oldest file. */
  private static String sign(Connection connection, Product product) throws SQLException {
    return product == Product.MYSQL
        ? Unlogged.purgedText(connection)
        : Sql.list(connection, row -> row.getString("Info"), "SHOW BINLOG EVENTS LIMIT 5")
            .toString();
  }
}
