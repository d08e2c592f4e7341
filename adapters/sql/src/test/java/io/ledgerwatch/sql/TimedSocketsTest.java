package io.ledgerwatch.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.kit.Pool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TimedSocketsTest {
  @Test
  @Timeout(60)
  void aWriteToAServerThatReadsNothingFailsOnceItIsOverdue()
      throws IOException, InterruptedException {
    try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket socket = new TimedSockets().createSocket();
        Pool threads = new Pool("writer", 1, Duration.ofMinutes(1))) {
      socket.setSendBufferSize(4096);
      socket.connect(frozen.getLocalSocketAddress());
      CompletableFuture<Boolean> write =
          threads.call(
              () -> {
                socket.getOutputStream().write(new byte[32 << 20]);
                return true;
              });

      while (!write.isDone()) {
        TimedSockets.closeOverdue(System.nanoTime() + Duration.ofMinutes(1).toNanos());
        Thread.sleep(10);
      }

      assertThatThrownBy(write::join).hasRootCauseInstanceOf(SocketException.class);
    }
  }
}
