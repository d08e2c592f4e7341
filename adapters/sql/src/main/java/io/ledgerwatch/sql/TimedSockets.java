package io.ledgerwatch.sql;

import io.ledgerwatch.api.kit.Pool;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * Sockets for the bundled drivers, whose writes end in time too. A socket's own timeout covers only
 * reads, so a long statement to a frozen server would wait for as long as that stays frozen. A
 * driver makes this factory by its name, and asks it only for a socket with no address.
 */
public class TimedSockets extends SocketFactory {
  /** Added to the limit on reads, which a driver may shorten to a moment in order to poll. */
  private static final Duration GRACE = Duration.ofSeconds(30);

  /** Each part has the whole limit, so a slow link is not taken for a silent server. */
  private static final int PART_BYTES = 64 << 10;

  /** The writes that are under way, each with its deadline. */
  private static final Map<Socket, Long> WRITING = new ConcurrentHashMap<>();

  static {
    var unused =
        Executors.newSingleThreadScheduledExecutor(task -> Pool.daemon("stalled-writes", task))
            .scheduleWithFixedDelay(() -> closeOverdue(System.nanoTime()), 1, 1, TimeUnit.SECONDS);
  }

  static void closeOverdue(long now) {
    WRITING.forEach(
        (socket, deadline) -> {
          try {
            if (now - deadline > 0) {
              socket.close();
            }
          } catch (IOException ignored) {
            // Its write fails either way.
          }
        });
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new Writes(this, super.getOutputStream());
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw new UnsupportedOperationException();
  }

  private static final class Writes extends FilterOutputStream {
    private final Socket socket;

    Writes(Socket socket, OutputStream plain) {
      super(plain);
      this.socket = socket;
    }

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      long limit = GRACE.toNanos() + TimeUnit.MILLISECONDS.toNanos(socket.getSoTimeout());
      try {
        for (int done = 0; done < length; done += PART_BYTES) {
          WRITING.put(socket, System.nanoTime() + limit);
          out.write(bytes, from + done, Math.min(PART_BYTES, length - done));
        }
      } finally {
        WRITING.remove(socket);
      }
    }
  }
}
