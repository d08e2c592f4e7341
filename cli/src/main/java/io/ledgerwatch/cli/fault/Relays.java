package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.node.NetworkFault;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.wire.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntSupplier;

/**
 * Partitions and delays for programs that are not ours, with no need for root. A relay stands in
 * front of each port of a throwaway cluster, and holds back the bytes of any connection that
 * crosses a cut. Both ends hear only silence, and the bytes arrive when the cut heals, as TCP would
 * have it.
 */
public final class Relays implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final RunFolder folder;
  private final IntSupplier freePorts;
  private final SocketOwners owners;
  private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.daemons("relay"));
  private volatile List<NetworkFault> cuts = List.of();

  public Relays(RunFolder folder, IntSupplier freePorts) {
    this.folder = folder;
    this.freePorts = freePorts;
    owners = new SocketOwners(folder);
    readCuts();
    start(
        () -> {
          while (true) {
            Thread.sleep(POLL.toMillis());
            readCuts();
          }
        });
  }

  /** Opens a relay to a loopback port, and returns the relay's own. */
  public int front(int port) {
    try {
      ServerSocket listener = new ServerSocket(freePorts.getAsInt(), 1024, LOOPBACK);
      open.add(listener);
      start(
          () -> {
            while (true) {
              Socket caller = listener.accept();
              start(() -> new Link(caller, port).run());
            }
          });
      return listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open a relay for " + folder.root(), e);
    }
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    for (Closeable socket : open) {
      socket.close();
    }
  }

  private void readCuts() {
    cuts = NetworkFault.parse(RunFolder.read(folder.cuts()).orElse(""));
  }

  private void start(Work work) {
    threads.execute(
        () -> {
          try {
            work.run();
          } catch (IOException | InterruptedException | RejectedExecutionException ended) {
            // One end hung up or is dead, or the run is over. Its sockets are closed.
          }
        });
  }

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  /** One connection. Who is at its ends is looked up only once there is a cut. */
  private final class Link {
    private final Socket caller;
    private final int port;
    private Optional<String> from = Optional.empty();
    private Optional<String> to = Optional.empty();
    private long lookedUpAt = System.nanoTime() - POLL.toNanos() * 10;

    Link(Socket caller, int port) {
      this.caller = caller;
      this.port = port;
    }

    void run() throws IOException, InterruptedException {
      open.add(caller);
      try (caller;
          Socket member = new Socket(LOOPBACK, port)) {
        start(() -> pump(member, caller));
        pump(caller, member);
      } finally {
        open.remove(caller);
      }
    }

    private void pump(Socket source, Socket sink) throws IOException, InterruptedException {
      try (source;
          sink;
          DelayLine line = new DelayLine(sink.getOutputStream())) {
        sink.setTcpNoDelay(true);
        byte[] buffer = new byte[32 << 10];
        for (int length = 0; length >= 0; ) {
          line.write(buffer, length, delayMillis());
          length = source.getInputStream().read(buffer);
          while (isCut(source.equals(caller))) {
            Thread.sleep(POLL.toMillis());
          }
        }
      }
    }

    /** A caller that is no node, such as the user's shell, is never cut off. */
    private synchronized boolean isCut(boolean fromCaller) {
      List<NetworkFault> inForce = lookUp();
      String server = to.orElse(NetworkFault.MANAGER);
      return from.isPresent()
          && !from.get().equals(SocketOwners.LAUNCHER)
          && (fromCaller
              ? NetworkFault.drops(inForce, from.get(), server)
              : NetworkFault.drops(inForce, server, from.get()));
    }

    private synchronized long delayMillis() {
      List<NetworkFault> inForce = lookUp();
      return NetworkFault.delayMillis(inForce, from.orElse(""), to.orElse(""));
    }

    private List<NetworkFault> lookUp() {
      List<NetworkFault> inForce = cuts;
      if (!inForce.isEmpty()
          && (from.isEmpty() || to.isEmpty())
          && System.nanoTime() - lookedUpAt >= POLL.toNanos() * 10) {
        from = from.or(() -> owners.of(caller.getPort(), caller.getLocalPort()));
        to = to.or(() -> owners.of(port, 0));
        lookedUpAt = System.nanoTime();
      }
      return inForce;
    }
  }
}
