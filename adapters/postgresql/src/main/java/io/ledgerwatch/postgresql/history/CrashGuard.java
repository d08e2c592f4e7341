package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a call that has crashed a server from being made again. The same WAL would crash it again,
 * and any standby that took over. One thread at a time may use it.
 */
final class CrashGuard {
  /** A fault can also stop a server during a call, but hardly during so many in a row. */
  private static final int MOST_STOPS = 3;

  /** Recovery from a crash resets the statistics, and the postmaster lives through it. */
  private static final String LIFE =
      "SELECT pg_postmaster_start_time()::text, concat(stats_reset) FROM pg_stat_bgwriter";

  private record Life(PostgresServer server, String started, String recovered) {}

  /** The server's life when the last call began, if that call failed. */
  private @Nullable Life failedIn;

  private int stops;

  <T> T call(PostgresServer server, Function<PostgresServer, T> work) {
    Life now = life(server);
    if (failedIn != null) {
      weigh(failedIn, failedIn.server.equals(server) ? Optional.of(now) : answer(failedIn.server));
      failedIn = null;
    }
    if (stops >= MOST_STOPS) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "the server went down as it did that, so it is not asked again; see its log");
    }
    failedIn = now;
    T result = work.apply(server);
    failedIn = null;
    stops = 0;
    return result;
  }

  private void weigh(Life before, Optional<Life> after) {
    if (after.isEmpty() || !after.get().started.equals(before.started)) {
      stops++;
    } else if (!after.get().recovered.equals(before.recovered)) {
      stops = MOST_STOPS;
    }
  }

  private static Optional<Life> answer(PostgresServer server) {
    try {
      return Optional.of(life(server));
    } catch (StoreException down) {
      return Optional.empty();
    }
  }

  private static Life life(PostgresServer server) {
    return server.call(
        PostgresServer.QUICK,
        on ->
            Sql.list(on, row -> new Life(server, row.getString(1), row.getString(2)), LIFE).get(0));
  }
}
