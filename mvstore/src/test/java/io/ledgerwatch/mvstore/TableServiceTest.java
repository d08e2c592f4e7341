package io.ledgerwatch.mvstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.wire.Network;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableServiceTest {
  @Test
  void aSumOfManyPagesTakesFewerCallsThanPages(@TempDir Path dataDir) {
    int pages = 20;
    long rows = (long) pages * Table.PAGE_ROWS;
    DirectNetwork network = new DirectNetwork(new ConcurrentHashMap<>());
    try (TableHost host = new TableHost(network, dataDir, 1 << 20, () -> true);
        TableClient client =
            new TableClient(network, List.of(KeyRange.ALL), Map.of("copy", List.of("node")))) {
      CompletableFuture<Void> filled = new CompletableFuture<>();
      host.start(
          () -> {
            host.table().fill(1, new KeyRange(0, rows), new byte[] {'7'});
            host.advance(1);
            filled.complete(null);
          });
      filled.join();
      AtomicInteger calls = new AtomicInteger();
      Network.Handler sums = network.handlers().get(TableCalls.SUM);
      network.serve(
          TableCalls.SUM,
          (caller, body) -> {
            calls.incrementAndGet();
            return sums.handle(caller, body);
          });

      RowSum sum = client.sum("copy", 1, KeyRange.table(Keys.ACCOUNTS), new Branch()).join();

      assertThat(sum).isEqualTo(new RowSum(rows, 7 * rows));
      assertThat(calls.get()).isLessThan(pages);
    }
  }
}
