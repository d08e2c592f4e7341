package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import org.junit.jupiter.api.Test;

class GatheringSocketTest {
  /** The client goes on after any other failure inside an event. */
  @Test
  void silenceEndsTheConnection() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket socket = new GatheringSocket()) {
      socket.connect(server.getLocalSocketAddress());
      socket.setSoTimeout(10);

      assertThatThrownBy(() -> socket.getInputStream().read(new byte[8], 0, 8))
          .isInstanceOf(SocketException.class);
      assertThat(socket.isClosed()).isTrue();
    }
  }
}
