package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Tells a subscriber that cannot apply its next commit from one that is only behind. The server
 * keeps the error's text in its log alone, and counts a broken link as an error too. But it counts
 * no failure to connect, so only a commit that fails again and again raises the count that often.
 */
final class ApplyErrors {
  private static final int REPEATS = 2;

  private static final String ERRORS =
      """
      SELECT stats.subname, apply_error_count, NOT subenabled AND subdisableonerr
      FROM pg_stat_subscription_stats stats JOIN pg_subscription ON oid = subid
        JOIN pg_subscription_rel ON srsubid = subid
      WHERE srrelid = to_regclass(?)""";

  /** The view has the first of these columns from release 18, and the second from 19. */
  private static final String MISSED =
      """
      SELECT coalesce(sum((to_jsonb(stats) ->> 'confl_update_missing')::bigint), 0)
        + coalesce(sum((to_jsonb(stats) ->> 'confl_update_deleted')::bigint), 0)
      FROM pg_stat_subscription_stats stats WHERE subid IN (
        SELECT srsubid FROM pg_subscription_rel JOIN pg_class ON oid = srrelid
        WHERE relnamespace = to_regnamespace(?) AND relname IN ('account', 'receipt', 'marker'))""";

  /**
   * The updates of accounts beyond two for each receipt, on a subscriber that has a further column
   * and index. Its apply worker can miss a row to which a local update is giving a new index entry.
   */
  private static final String LOCAL_UPDATES =
      """
      SELECT coalesce(max(pg_stat_get_tuples_updated(a.oid)
        - 2 * (pg_stat_get_tuples_inserted(r.oid) + pg_stat_get_tuples_updated(r.oid))), 0)
      FROM pg_class a JOIN pg_class r USING (relnamespace)
      WHERE relnamespace = to_regnamespace(?) AND a.relname = 'account' AND r.relname = 'receipt'
        AND r.relkind = 'r' AND a.oid IN (SELECT srrelid FROM pg_subscription_rel)
        AND a.relnatts > 2 AND (SELECT count(*) FROM pg_index WHERE indrelid = a.oid) > 1""";

  private static final String UNCOUNTED =
      "has had more updates of accounts than its transfers explain. A local session's can make its"
          + " subscription leave updates out, and PostgreSQL does not count those before release 18."
          + " Let the run read its history.";

  private static final String OTHER_TABLES =
      """
      WITH fed AS (
        SELECT srsubid,
          relnamespace = to_regnamespace(?) AND relname IN ('account', 'receipt', 'marker') AS ours
        FROM pg_subscription_rel JOIN pg_class ON oid = srrelid)
      SELECT count(*) FROM fed WHERE NOT ours AND srsubid IN (SELECT srsubid FROM fed WHERE ours)""";

  /**
   * What a subscription's own writes set off, on the run's tables and their partitions. They set
   * off no rule, and only triggers for each row, which have the lowest bit of the type.
   */
  private static final String TRIGGERS =
      """
      WITH ours AS (
        SELECT c.oid FROM pg_class c JOIN pg_class root ON root.oid = coalesce(pg_partition_root(c.oid), c.oid)
        WHERE root.relnamespace = to_regnamespace(?) AND root.relname IN ('account', 'receipt', 'marker')
          AND EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid IN (c.oid, root.oid)))
      SELECT string_agg(format('the trigger %I on %s', tgname, tgrelid::regclass), ' and ' ORDER BY oid)
      FROM pg_trigger
      WHERE tgrelid IN (TABLE ours) AND tgenabled IN ('R', 'A') AND NOT tgisinternal AND tgtype & 1 = 1""";

  /** Rises with each transaction that writes, whatever statistics the server keeps. */
  private static final String TRANSACTIONS = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text";

  private static final String TRIGGERED =
      "has applied commits through %s, enabled for replication. A trigger can leave an update out or"
          + " change it, and the next one mends the row unseen. Let the run read its history, or"
          + " disable the trigger.";

  private record Errors(String subscription, long count, boolean disabled) {}

  private final PostgresServer server;

  /** The heartbeat that it showed at the last question, and its count when it first showed that. */
  private Optional<String> heartbeat = Optional.empty();

  private long countThen = Long.MAX_VALUE;

  /** The last that were found. A rise that they caused may be asked about once they are gone. */
  private volatile Optional<String> triggers = Optional.empty();

  ApplyErrors(PostgresServer server) {
    this.server = server;
  }

  synchronized Mishaps ask() {
    String marker = server.layout().name(SqlTable.MARKER);
    return server.call(
        PostgresServer.QUICK,
        on -> {
          List<Errors> all =
              Sql.list(
                  on,
                  row -> new Errors(row.getString(1), row.getLong(2), row.getBoolean(3)),
                  ERRORS,
                  marker);
          Optional<String> shown = Sql.text(on, "SELECT body FROM " + marker + " WHERE id = 0");
          return all.size() == 1 && hasHalted(all.get(0), shown)
              ? new Mishaps(
                  "its subscription %s fails to apply the next one, and its server log says why"
                      .formatted(all.get(0).subscription),
                  null)
              : Mishaps.NONE;
        });
  }

  /**
   * Counts the updates for which its subscriptions found no row, which is no error to them. The
   * server does not count what a trigger leaves out, so beside one every commit counts, as a doubt.
   */
  Drops missedUpdates(Pool questions) {
    return new Drops() {
      @Override
      public CompletableFuture<Long> count() {
        return questions.call(
            () ->
                triggeredCommits()
                    .orElseGet(() -> countsMisses() ? number(MISSED) : localUpdates()));
      }

      @Override
      public CompletableFuture<Boolean> countsOnlyTheRun() {
        return questions.call(
            () -> triggers.isEmpty() && countsMisses() && number(OTHER_TABLES) == 0);
      }

      @Override
      public CompletableFuture<Optional<String>> doubt() {
        return questions.call(
            () ->
                triggers
                    .map(TRIGGERED::formatted)
                    .or(() -> countsMisses() ? Optional.empty() : Optional.of(UNCOUNTED)));
      }
    };
  }

  private Optional<Long> triggeredCommits() {
    String schema = SchemaNames.quote(server.layout().schema());
    return server.call(
        PostgresServer.QUICK,
        on -> {
          Optional<String> found = Sql.text(on, TRIGGERS, schema);
          if (found.isEmpty()) {
            return Optional.<Long>empty();
          }
          triggers = found;
          return Sql.text(on, TRANSACTIONS).map(Long::valueOf);
        });
  }

  /** The middle one of three readings, as one may fall between the two tables' counts. */
  private long localUpdates() {
    return LongStream.generate(() -> number(LOCAL_UPDATES)).limit(3).sorted().toArray()[1];
  }

  private boolean countsMisses() {
    return server.call(
        PostgresServer.QUICK, on -> on.getMetaData().getDatabaseMajorVersion() >= 18);
  }

  private long number(String ofTheSchema) {
    String schema = SchemaNames.quote(server.layout().schema());
    return server.call(
        PostgresServer.QUICK,
        on -> Sql.list(on, row -> row.getLong(1), ofTheSchema, schema).get(0));
  }

  private boolean hasHalted(Errors errors, Optional<String> shown) {
    countThen = shown.equals(heartbeat) ? Math.min(countThen, errors.count) : errors.count;
    heartbeat = shown;
    return errors.count - countThen >= REPEATS || (errors.disabled && errors.count > 0);
  }
}
