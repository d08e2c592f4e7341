package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.LogFolder;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lost commits must get the versions that the server's own decoding gave them before the loss. */
class AbandonedWalTest {
  private static final Map<String, String> ASYNCHRONOUS = Map.of("synchronous_standby_names", "");

  @TempDir Path dir;

  @Test
  void anOldPrimarysFilesAreReadWhileItIsDownAndOnceItIsCloned() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, "lost", ASYNCHRONOUS);
        Bank bank = new Bank(ADAPTER.open(cluster.settings))) {
      long start = begin(bank, cluster.settings);
      cluster.kill(1);
      cluster.kill(2);
      bank.insist(2, "20");
      try (Connection admin = cluster.asSuperuser(0)) {
        Sql.execute(
            admin,
            "BEGIN; INSERT INTO lost.account VALUES (3, 30); SELECT pg_switch_wal(); COMMIT");
      }
      List<Change> lost = decodedAfter(bank, start);
      assertThat(lost).extracting(Change::after).containsExactly("20", "30");
      cluster.kill(0);
      cluster.start(1);
      cluster.start(2);
      bank.insist(2, "21");

      assertThat(abandoned(bank, start)).isEqualTo(lost);

      cluster.start(0);
      soon().until(() -> "21".equals(bank.now("primary", 2)));

      assertThat(abandoned(bank, start)).isEqualTo(lost);

      changeTheTimeOf(start, cluster.data(0).resolveSibling("abandoned-wal"));

      assertThat(abandoned(bank, start)).as("from another cluster's files").isEmpty();
    }
  }

  @Test
  void anOldPrimaryThatStillAnswersIsReadWithNoFiles() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, "lost", ASYNCHRONOUS)) {
      StoreSettings settings =
          cluster.settings.withOptions(Map.of(LogFolder.OPTION, dir.resolve("none").toString()));
      try (Bank bank = new Bank(ADAPTER.open(settings));
          Bank old = new Bank(ADAPTER.open(settings.at(settings.endpoints().subList(0, 1))));
          Connection standby = cluster.asSuperuser(1)) {
        long start = begin(bank, settings);
        cluster.stopTending();
        Sql.execute(standby, "SELECT pg_promote()");
        old.insist(2, "20");
        List<Change> lost = decodedAfter(old, start);

        try (Bank later = new Bank(ADAPTER.open(settings))) {
          assertThat(soon().until(() -> abandoned(later, start), found -> !found.isEmpty()))
              .isEqualTo(lost);
        }
      }
    }
  }

  /** Makes a commit record one that another cluster could have written at the same LSN. */
  private static void changeTheTimeOf(long lsn, Path wal) throws IOException {
    Path segment = wal.resolve("%08X%016X".formatted(2, lsn >>> 24));
    byte[] bytes = Files.readAllBytes(segment);
    // The places of the record's bytes, which the header of a page may interrupt.
    int[] at =
        IntStream.iterate((int) lsn & 0xFFFFFF, place -> place + 1)
            .filter(place -> place % 8192 >= 24)
            .limit(255)
            .toArray();
    bytes[at[26]]++;
    CRC32C crc = new CRC32C();
    IntStream.concat(IntStream.range(24, bytes[at[0]] & 0xFF), IntStream.range(0, 20))
        .forEach(i -> crc.update(bytes[at[i]]));
    IntStream.range(0, 4).forEach(i -> bytes[at[20 + i]] = (byte) (crc.getValue() >>> (8 * i)));
    Files.write(segment, bytes);
  }

  /** Gives the version of a commit that every member has. */
  private static long begin(Bank bank, StoreSettings settings) {
    ADAPTER.claim(settings, NEEDS);
    long claimed = bank.newest("primary");
    bank.insist(1, "10");
    bank.store().copies().forEach(copy -> soon().until(() -> "10".equals(bank.now(copy, 1))));
    return decodedAfter(bank, claimed).get(0).version();
  }

  private static List<Change> decodedAfter(Bank bank, long start) {
    return soon().until(() -> bank.changes("primary", start), Objects::nonNull);
  }

  /** A standby of the old primary gives the same changes again. */
  private static List<Change> abandoned(Bank bank, long after) {
    AbandonedLogs logs = bank.store().abandonedLogs().orElseThrow();
    return soon()
        .until(
            () -> Bank.listed(pages -> logs.changes(KeyRange.ALL, after, pages)), Objects::nonNull)
        .stream()
        .distinct()
        .toList();
  }
}
