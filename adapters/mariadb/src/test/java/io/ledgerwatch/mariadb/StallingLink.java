package io.ledgerwatch.mariadb;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/** Leads to a server. The first connection to carry a megabyte falls silent, and stays open. */
final class StallingLink implements AutoCloseable {
  final AtomicBoolean stalled = new AtomicBoolean();

  private final ServerSocket front = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();

  StallingLink(String endpoint) throws IOException {
    URI behind = URI.create("tcp://" + endpoint);
    var unused =
        threads.submit(
            () -> {
              while (true) {
                Socket client = front.accept();
                Socket server = new Socket(behind.getHost(), behind.getPort());
                threads.execute(() -> carry(client, server));
                threads.execute(() -> carry(server, client));
              }
            });
  }

  String endpoint() {
    return "127.0.0.1:" + front.getLocalPort();
  }

  private void carry(Socket from, Socket to) {
    try (from;
        to) {
      byte[] buffer = new byte[8192];
      long carried = 0;
      for (int count; (count = from.getInputStream().read(buffer)) > 0; carried += count) {
        if (carried > 1_000_000 && !stalled.getAndSet(true)) {
          from.getInputStream().transferTo(OutputStream.nullOutputStream());
          return;
        }
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException closed) {
      // One end has hung up, and the other now hears of it.
    }
  }

  @Override
  public void close() throws IOException {
    front.close();
    threads.shutdownNow();
  }
}
