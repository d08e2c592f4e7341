package io.ledgerwatch.mariadb.binlog;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * A socket whose reader, once it has caught up, lets bytes gather. A server sends each commit as it
 * is made, and waking for each costs more than decoding it.
 */
final class GatheringSocket extends Socket {
  static final Duration GATHER = Duration.ofMillis(5);

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read(byte[] into, int from, int most) throws IOException {
        if (available() == 0) {
          LockSupport.parkNanos(GATHER.toNanos());
        }
        try {
          return super.read(into, from, most);
        } catch (SocketTimeoutException e) {
          // Inside an event the client would take this for a bad one, and read its buffer again.
          GatheringSocket.this.close();
          throw new SocketException("the server has fallen silent");
        }
      }
    };
  }
}
