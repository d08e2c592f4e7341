package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The server's function for decoding is replaced by one that ends the session that calls it. */
class CrashingDecoderTest {
  private static final String STAND_IN =
      """
      CREATE OR REPLACE FUNCTION pg_catalog.pg_logical_slot_peek_changes(slot name, upto pg_lsn, most int,
        VARIADIC options text[], OUT lsn pg_lsn, OUT xid xid, OUT data text)
      RETURNS SETOF record LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
        IF nextval('public.calls') <= %d THEN
          EXECUTE format('COPY (SELECT) TO PROGRAM ''kill -%s %%s; sleep 1''', pg_backend_pid());
        END IF;
        RETURN QUERY SELECT * FROM real_peek(slot, upto, most, VARIADIC options);
      END $$""";

  @Test
  void aScanIsRepeatedAfterItsSessionEndedButNotAfterItCrashedTheServer(@TempDir Path dir)
      throws Exception {
    try (TestCluster cluster = new TestCluster(dir, "unused/", Map.of())) {
      cluster.stopTending();
      StoreSettings settings =
          new StoreSettings(
              cluster.settings.endpoints(), "decoded", false, cluster.settings.options());
      ADAPTER.claim(settings, NEEDS);
      try (Bank bank = new Bank(ADAPTER.open(settings));
          Connection admin = cluster.asSuperuser(0)) {
        bank.insist(1, "5");
        long start = bank.newest("primary");
        String rewrite = "ALTER TABLE decoded.account ALTER balance TYPE bigint USING balance + 1";
        Sql.execute(
            admin,
            "CREATE SEQUENCE public.calls; ALTER FUNCTION pg_logical_slot_peek_changes RENAME TO real_peek");

        Sql.execute(admin, STAND_IN.formatted(4, "TERM") + ";" + rewrite);
        List<Change> changes = soon().until(() -> bank.changes("primary", start), Objects::nonNull);
        assertThat(changes).extracting(Change::after).containsExactly("6");

        Sql.execute(admin, STAND_IN.formatted(Integer.MAX_VALUE, "KILL") + ";" + rewrite);
        soon()
            .until(
                () ->
                    crashes(dir) > 1
                        || String.valueOf(catchThrowable(() -> bank.changes("primary", start)))
                            .contains("is not asked again"));
        assertThat(crashes(dir)).isOne();
      }
    }
  }

  private static long crashes(Path dir) throws IOException {
    return Files.readAllLines(dir.resolve("0.log")).stream()
        .filter(line -> line.contains("was terminated by signal 9"))
        .count();
  }
}
