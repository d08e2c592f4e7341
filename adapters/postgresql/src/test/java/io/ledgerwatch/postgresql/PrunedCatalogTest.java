package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.Bank.Change;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** It has a server of its own, because it breaks every logical slot in the database. */
class PrunedCatalogTest extends OnASharedServer {
  private static final String ROW = "SELECT ctid FROM pg_class WHERE oid = ?::regclass";

  /** A slot is searched for table rewrites once, and after that it is only streamed. */
  @ParameterizedTest
  @CsvSource({"searched, false", "streamed, true"})
  void aSlotThatHasLostAnOldCatalogRowIsReplacedAndNoCommitIsLeftOut(
      String schema, boolean readBefore) throws SQLException {
    StoreSettings settings = server.settings(schema);
    String table = schema + ".account";
    server.execute("CREATE EXTENSION IF NOT EXISTS pg_surgery");
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      ADAPTER.claim(settings, NEEDS);
      long start = bank.newest("primary");
      if (readBefore) {
        server.execute("VACUUM FULL " + table);
        assertThat(balances(bank, start)).isEmpty();
      }
      bank.insist(1, "5");
      String oldRow = server.column(ROW, table).get(0);
      server.execute("VACUUM FULL " + table);
      server.column("SELECT heap_force_kill('pg_class', ARRAY[?::tid])", oldRow);
      bank.insist(1, "6");

      assertThat(balances(bank, start)).containsExactly("5", "6");
    }
    ADAPTER.release(settings);
  }

  private static List<String> balances(Bank bank, long after) {
    return soon().until(() -> bank.changes("primary", after), Objects::nonNull).stream()
        .map(Change::after)
        .toList();
  }
}
