package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.mariadb.server.MariaServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One replication connection. Its thread hands commits over to the feed's reader. */
public final class BinlogFeed implements Feed {
  static final Duration SILENCE = Duration.ofSeconds(5);
  static final long FILE_START = 4;
  private static final int WAIT_MILLIS = 100;

  /** Every failure of a stream has one code, so only the server's words tell this one. */
  private static final Pattern DAMAGE =
      Pattern.compile("bogus data in log event|binlog truncated in the middle of event");

  private final MariaServer server;
  private final CommitReader reader;
  private final BlockingQueue<CommitReader.Commit> commits = new ArrayBlockingQueue<>(4096);
  private final AtomicReference<@Nullable StoreException> failure = new AtomicReference<>();
  private final Thread thread;
  private final CompletableFuture<Long> started = new CompletableFuture<>();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private long through;

  /** The last file whose head the stream has had. Only the feed's thread uses it. */
  private String reading = "";

  public BinlogFeed(MariaServer server, String file, long offset, CommitReader reader) {
    this.server = server;
    this.reader = reader;
    through = reader.order().delivered();
    thread = new Thread(() -> run(file, offset), "binlog-" + server.endpoint());
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((dead, cause) -> end(cause));
    thread.start();
  }

  /** Waits for the head of the first file, and gives the second in which that file was begun. */
  public long awaitStart() {
    long begun = started.join();
    if (begun < 0) {
      idle();
    }
    return begun;
  }

  public void whenEnded(Runnable action) {
    var unused = ended.thenRun(action);
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    idle();
    List<CommitReader.Commit> ready = new ArrayList<>();
    Optional.ofNullable(commits.poll(WAIT_MILLIS, TimeUnit.MILLISECONDS)).ifPresent(ready::add);
    Thread.sleep(BinlogDump.GATHER.toMillis());
    commits.drainTo(ready);
    for (CommitReader.Commit commit : ready) {
      through = reader.order().completeThrough(commit.position());
      for (CommitReader.Change change : commit.changes()) {
        into.add(commit.position(), change.key(), change.before(), change.after());
      }
    }
    return through;
  }

  @Override
  public void idle() {
    StoreException why = failure.get();
    // What is collected lies above the commits that are waiting.
    if (why != null && (why.kind() != StoreException.Kind.COLLECTED || commits.isEmpty())) {
      throw why;
    }
  }

  /** A server that is silent ends the feed. One that is not may be sending another's big commit. */
  @Override
  public boolean canStick() {
    return false;
  }

  /** The connection ends with the next event, which a server sends within a second. */
  @Override
  public void close() {
    end(new IOException("the feed was closed"));
    thread.interrupt();
  }

  private void run(String file, long offset) {
    Throwable cause = stream(file, offset);
    for (Optional<String> next = fileAfterDamage(cause);
        next.isPresent();
        next = fileAfterDamage(cause)) {
      cause = stream(next.get(), FILE_START);
    }
    end(cause);
    reader.order().failed();
  }

  /** Returns what ended the stream. */
  private Throwable stream(String file, long offset) {
    EventDecoder decoder = new EventDecoder(reader);
    reading = "";
    Throwable cause = new IOException("the server closed the stream");
    try {
      server.once(
          SILENCE,
          connection -> {
            new BinlogDump(file, offset, event -> hand(decoder, event)).run(connection);
            return true;
          });
    } catch (StoreException e) {
      cause = e;
    }
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause;
  }

  /**
   * A power loss can leave zeros at the end of a file that an earlier crash had closed. The server
   * mends only its last file, and never streams past such an end. The next file says which commits
   * came before it, so the order notices if the damage has hidden any.
   */
  private Optional<String> fileAfterDamage(Throwable cause) {
    if (failure.get() != null || !DAMAGE.matcher(String.valueOf(cause.getMessage())).find()) {
      return Optional.empty();
    }
    try {
      return server.once(SILENCE, Binlog::files).stream()
          .dropWhile(file -> !file.equals(reading))
          .skip(1)
          .findFirst();
    } catch (StoreException away) {
      return Optional.empty();
    }
  }

  /** Only an {@link IOException} makes the driver drop the socket at once. */
  private void hand(EventDecoder decoder, byte[] event) throws IOException {
    try {
      for (CommitReader.Commit commit : decoder.accept(event)) {
        commits.put(commit);
      }
      OptionalLong begun = EventDecoder.fileBegunAt(event);
      reading = begun.isPresent() ? reader.file() : reading;
      begun.ifPresent(started::complete);
    } catch (InterruptedException | RuntimeException e) {
      end(e);
    }
    if (failure.get() != null) {
      throw new IOException("the feed has ended");
    }
  }

  private void end(Throwable cause) {
    failure.compareAndSet(
        null,
        new StoreException(
            cause instanceof StoreException known ? known.kind() : StoreException.Kind.UNAVAILABLE,
            "the binlog of " + server.endpoint() + ": " + cause.getMessage(),
            cause));
    started.complete(-1L);
    ended.complete(true);
  }
}
