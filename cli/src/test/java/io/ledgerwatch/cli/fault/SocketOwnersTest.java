package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SocketOwnersTest {
  private static final String ROW =
      "%4d: 0100007F:%04X 0100007F:0CEA 01 00000000:00000000 00:00000000 00000000 0 0 %d 1%s%n";

  @TempDir Path tables;

  @Test
  void aLargeTableLeavesItsReaderNoLargeBufferOutsideTheHeap() throws IOException {
    try (Writer table = Files.newBufferedWriter(tables.resolve("tcp"))) {
      table.write("sl local_address rem_address\n");
      for (int port = 1; port <= 20_000; port++) {
        table.write(ROW.formatted(port, port, 7000 + port, " 0".repeat(500)));
      }
    }
    long before = directBytes();

    Map<String, String> sockets = SocketOwners.readSockets(tables);

    assertThat(sockets).hasSize(20_000).containsEntry("00FF 0CEA", "socket:[7255]");
    assertThat(directBytes() - before).isLessThan(Files.size(tables.resolve("tcp")) / 2);
  }

  private static long directBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }
}
