package io.ledgerwatch.testing;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Stands before a server, as a proxy does. */
public final class Link implements AutoCloseable {
  private final AtomicBoolean stalled = new AtomicBoolean();
  private final AtomicLong requests = new AtomicLong();
  private final ServerSocket front = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private volatile String target;
  private volatile long stallBytes = Long.MAX_VALUE;

  public Link(String endpoint) throws IOException {
    target = endpoint;
    var unused =
        threads.submit(
            () -> {
              while (true) {
                Socket client = front.accept();
                URI behind = URI.create("tcp://" + target);
                Socket server = new Socket(behind.getHost(), behind.getPort());
                threads.execute(() -> carry(client, server, requests::incrementAndGet));
                threads.execute(() -> carry(server, client, () -> {}));
              }
            });
  }

  /** Sends new connections to another server. Those that are open stay as they are. */
  public void leadTo(String endpoint) {
    target = endpoint;
  }

  /** The first connection to carry so much falls silent, and stays open. */
  public void stallAfter(long bytes) {
    stallBytes = bytes;
  }

  public boolean hasStalled() {
    return stalled.get();
  }

  /** How often clients have sent something, which is at least once for each round trip. */
  public long requests() {
    return requests.get();
  }

  public String endpoint() {
    return "127.0.0.1:" + front.getLocalPort();
  }

  private void carry(Socket from, Socket to, Runnable counted) {
    try (from;
        to) {
      byte[] buffer = new byte[8192];
      long carried = 0;
      for (int count; (count = from.getInputStream().read(buffer)) > 0; carried += count) {
        if (carried > stallBytes && !stalled.getAndSet(true)) {
          from.getInputStream().transferTo(OutputStream.nullOutputStream());
          return;
        }
        counted.run();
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
