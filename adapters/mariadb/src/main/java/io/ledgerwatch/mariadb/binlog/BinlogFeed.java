package io.ledgerwatch.mariadb.binlog;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.network.SSLMode;
import com.github.shyiko.mysql.binlog.network.protocol.command.QueryCommand;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.mariadb.server.MariaServer;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** One replication connection. Its thread hands commits over to the feed's reader. */
final class BinlogFeed extends BinaryLogClient.AbstractLifecycleListener implements Feed {
  /**
   * The client logs under the name of its subclass. A level lasts only while its logger is held.
   */
  private static final List<Logger> CLIENT_LOGS =
      List.of(
          Logger.getLogger(BinaryLogClient.class.getPackageName()),
          Logger.getLogger(BinlogFeed.class.getPackageName()));

  private static final int HEARTBEAT_MILLIS = 1000;
  private static final int SILENCE_MILLIS = 5000;
  private static final int WAIT_MILLIS = 100;

  static {
    CLIENT_LOGS.forEach(log -> log.setLevel(Level.SEVERE));
  }

  private final MariaServer server;
  private final CommitReader reader;
  private final Socket socket = new GatheringSocket();
  private final BlockingQueue<CommitReader.Commit> commits = new ArrayBlockingQueue<>(4096);
  private final AtomicReference<@Nullable StoreException> failure = new AtomicReference<>();
  private final Thread thread;
  private final CompletableFuture<Long> started = new CompletableFuture<>();
  private long through;

  BinlogFeed(MariaServer server, Landmarks.Place start, CommitReader reader) {
    this.server = server;
    this.reader = reader;
    through = reader.delivered();
    thread = new Thread(() -> run(start), "binlog-" + server.endpoint());
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((ended, cause) -> end(cause));
    thread.start();
  }

  /** Waits for the head of the first file, and gives the second in which that file was begun. */
  long awaitStart() {
    long begun = started.join();
    if (begun < 0) {
      idle();
    }
    return begun;
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    idle();
    List<CommitReader.Commit> ready = new ArrayList<>();
    Optional.ofNullable(commits.poll(WAIT_MILLIS, TimeUnit.MILLISECONDS)).ifPresent(ready::add);
    Thread.sleep(GatheringSocket.GATHER.toMillis());
    commits.drainTo(ready);
    for (CommitReader.Commit commit : ready) {
      through = commit.position();
      for (CommitReader.Change change : commit.changes()) {
        into.add(through, change.key(), change.before(), change.after());
      }
    }
    return through;
  }

  @Override
  public void idle() {
    StoreException why = failure.get();
    if (why != null) {
      throw why;
    }
  }

  /** A server that is silent ends the feed. One that is not may be sending another's big commit. */
  @Override
  public boolean canStick() {
    return false;
  }

  @Override
  public void close() {
    end(new IOException("the feed was closed"));
    thread.interrupt();
  }

  @Override
  public void onCommunicationFailure(BinaryLogClient client, Exception cause) {
    end(cause);
  }

  @Override
  public void onEventDeserializationFailure(BinaryLogClient client, Exception cause) {
    reader.unreadable();
  }

  private void run(Landmarks.Place start) {
    BinaryLogClient client =
        new BinaryLogClient(
            server.endpoint().host(),
            server.endpoint().port(),
            server.login().user(),
            server.login().password()) {
          @Override
          protected void setupConnection() throws IOException {
            for (String statement : MariaServer.SESSION) {
              channel.write(new QueryCommand(statement));
              checkError(channel.read());
            }
            super.setupConnection();
          }
        };
    client.setBinlogFilename(start.file());
    client.setBinlogPosition(start.offset());
    // The server ends an earlier reader that has the same id.
    client.setServerId(ThreadLocalRandom.current().nextLong(1L << 30, 1L << 31));
    client.setKeepAlive(false);
    client.setHeartbeatInterval(HEARTBEAT_MILLIS);
    client.setSocketFactory(() -> socket);
    client.setEventDeserializer(OwnRows.of(reader::reads));
    if (server.prefersTls()) {
      client.setSSLMode(server.mayStreamInClear() ? SSLMode.PREFERRED : SSLMode.REQUIRED);
    }
    server.tls().ifPresent(tls -> useTls(client, tls.context().getSocketFactory()));
    client.registerLifecycleListener(this);
    client.registerEventListener(
        event -> {
          if (event.getHeader().getEventType() == EventType.FORMAT_DESCRIPTION) {
            started.complete(TimeUnit.MILLISECONDS.toSeconds(event.getHeader().getTimestamp()));
          }
          // The client would log an exception and go on, which would leave a change out.
          try {
            Optional<CommitReader.Commit> commit =
                failure.get() == null ? reader.accept(event) : Optional.empty();
            if (commit.isPresent()) {
              commits.put(commit.get());
            }
          } catch (InterruptedException | RuntimeException e) {
            end(e);
          }
        });
    try {
      socket.setSoTimeout(SILENCE_MILLIS);
      client.connect();
      end(new IOException("the server closed the stream"));
    } catch (IOException | RuntimeException e) {
      end(e);
    }
    reader.failed();
  }

  private void useTls(BinaryLogClient client, SSLSocketFactory factory) {
    client.setSSLMode(SSLMode.REQUIRED);
    client.setSslSocketFactory(
        plain -> {
          try {
            SSLSocket secured =
                (SSLSocket)
                    factory.createSocket(plain, server.endpoint().host(), plain.getPort(), true);
            SSLParameters parameters = secured.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secured.setSSLParameters(parameters);
            return secured;
          } catch (IOException e) {
            throw new SocketException(e.toString());
          }
        });
  }

  private void end(Throwable cause) {
    failure.compareAndSet(
        null,
        new StoreException(
            StoreException.Kind.UNAVAILABLE,
            "the binlog of " + server.endpoint() + ": " + cause.getMessage(),
            cause));
    started.complete(-1L);
    try {
      socket.close();
    } catch (IOException ignored) {
      // The first failure is the one to report.
    }
  }
}
