package io.ledgerwatch.sql;

import io.ledgerwatch.api.kit.Pool;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The thread on which a driver makes and uses one connection. A caller waits for it only so long.
 * The connection is then given up: every call fails, and the thread ends the connection's
 * transaction and closes it as soon as the driver returns.
 */
final class DriverThread {
  /** The SQLSTATE of a broken connection, which says nothing of a transaction's outcome. */
  private static final String BROKEN = "08006";

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(task -> Pool.daemon("driver", task));
  private final IdentityHashMap<CompletableFuture<?>, Boolean> awaited = new IdentityHashMap<>();
  private volatile boolean givenUp;
  private volatile long progressAt;

  /** Only the thread itself uses this field. */
  private @Nullable Connection connection;

  interface Call<T> {
    T run() throws SQLException;
  }

  Connection connect(Connections.Opener opener, Duration limit) throws SQLException {
    try {
      return call(
          limit,
          () -> {
            Connection opened = opener.open();
            connection = opened;
            return opened;
          });
    } catch (SQLException | RuntimeException e) {
      giveUp();
      throw e;
    }
  }

  <T> T call(Duration limit, Call<T> call) throws SQLException {
    CompletableFuture<T> answer = new CompletableFuture<>();
    synchronized (this) {
      noteProgress();
      awaited.put(answer, true);
      thread.execute(
          () -> {
            try {
              noteProgress();
              answer.complete(call.run());
            } catch (SQLException | RuntimeException | Error e) {
              answer.completeExceptionally(e);
            }
          });
    }
    try {
      return await(answer, limit);
    } finally {
      synchronized (this) {
        awaited.remove(answer);
      }
    }
  }

  /** Starts the time of the current call anew, or fails if nobody waits for it any more. */
  void noteProgress() throws SQLException {
    if (givenUp) {
      throw closed();
    }
    progressAt = System.nanoTime();
  }

  boolean isGivenUp() {
    return givenUp;
  }

  /** Returns at once, from any thread. */
  synchronized void giveUp() {
    if (!givenUp) {
      givenUp = true;
      awaited.keySet().forEach(answer -> answer.completeExceptionally(closed()));
      thread.execute(this::end);
      thread.shutdown();
    }
  }

  /** What the driver threw, given the exception that has carried it here. */
  static SQLException rethrown(Exception carrier) {
    if (carrier.getCause() instanceof RuntimeException unchecked) {
      throw unchecked;
    }
    if (carrier.getCause() instanceof Error error) {
      throw error;
    }
    return carrier.getCause() instanceof SQLException own ? own : new SQLException(carrier);
  }

  /** Like a read from a socket, this ignores an interrupt, so that a stopped run can clean up. */
  private <T> T await(CompletableFuture<T> answer, Duration limit) throws SQLException {
    boolean interrupted = false;
    try {
      for (long left = limit.toNanos();
          left > 0;
          left = limit.toNanos() - (System.nanoTime() - progressAt)) {
        try {
          return answer.get(left, TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
          throw rethrown(e);
        } catch (InterruptedException e) {
          interrupted = true;
        } catch (TimeoutException ignored) {
          // The call may have made progress meanwhile.
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
    giveUp();
    throw new SQLException("it gave no answer within " + limit.toMillis() + " ms", BROKEN);
  }

  /**
   * No call is under way by now, so no driver has a session to kill. Some drivers ignore {@code
   * abort}, and some commit when they are closed in the ordinary way.
   */
  private void end() {
    if (connection == null) {
      return;
    }
    Connections.abort(connection);
    try {
      connection.rollback();
    } catch (SQLException ignored) {
      // It is closed already, or has no transaction.
    }
    Connections.discard(connection);
  }

  private static SQLException closed() {
    return new SQLException("the connection was given up", BROKEN);
  }
}
