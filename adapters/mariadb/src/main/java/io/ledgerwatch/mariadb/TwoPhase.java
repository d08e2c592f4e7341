package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A transfer as an XA transaction. One that is prepared and never decided holds the lock of its
 * receipt, so its fence rolls it back first. Nobody was told that it has committed, so that is
 * always allowed, even if its worker is only slow.
 *
 * <p>Its name is the slot and the sequence number, which a transfer and its fence share. So nobody
 * needs {@code XA RECOVER}, which can crash the server: see docs/mysql-xa-recover.md.
 */
record TwoPhase(String name) {
  private static final int UNKNOWN_NAME = 1397;

  /** Empty unless the transaction writes a receipt. */
  static Optional<TwoPhase> of(Transactions batch, int transaction) {
    return IntStream.range(batch.firstWrite(transaction), batch.endWrite(transaction))
        .filter(write -> SqlTable.of(batch.keys().get(write)) == SqlTable.RECEIPT)
        .boxed()
        .findFirst()
        .flatMap(
            write ->
                Optional.ofNullable(batch.values().get(write))
                    .map(receipt -> of(batch.keys().get(write), receipt)));
  }

  private static TwoPhase of(long slot, byte[] receipt) {
    long sequence = Long.parseLong(new String(receipt, US_ASCII).split(" ", 2)[0]);
    return new TwoPhase("'" + Binlog.TRANSFERS_XID + slot + "-" + sequence + "'");
  }

  /** After a deadlock the transaction has ended already, and must still be rolled back. */
  TransactionBounds bounds() {
    return new TransactionBounds(
        "XA START " + name,
        List.of("XA END " + name, "XA PREPARE " + name),
        "XA COMMIT " + name,
        List.of("?XA END " + name, "XA ROLLBACK " + name));
  }

  void rollBackIfPrepared(Connection connection) throws SQLException {
    try {
      Sql.execute(connection, "XA ROLLBACK " + name);
    } catch (SQLException e) {
      if (e.getErrorCode() != UNKNOWN_NAME) {
        throw e;
      }
    }
  }
}
