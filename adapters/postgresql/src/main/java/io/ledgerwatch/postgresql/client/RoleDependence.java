package io.ledgerwatch.postgresql.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Refuses a check that could be given fewer rows as the {@link LedgerRole} than its author sees,
 * since a check that finds no row passes. The check's plan has its views written out. But the
 * server plans the queries in most functions only as they run, so their source is read as well.
 */
record RoleDependence(SchemaNames layout) {
  /** In a plan, what makes rows depend on the role, as in all of {@code information_schema}. */
  private static final Pattern PLAN_ASKS_FOR_THE_ROLE =
      Pattern.compile(
          "\\b(?:(?:CURRENT_)?USER\\b|CURRENT_ROLE\\b|(?:pg_has_role|has_\\w+_privilege)(?=\\())");

  /** The same in source code, where {@code user} is more often the name of a table. */
  private static final Pattern WORD_ASKS_FOR_THE_ROLE =
      Pattern.compile(
          "current_(?:user|role)|pg_has_role|has_\\w+_privilege|information_schema|pg_stats\\w*");

  /** The functions behind the views that show other roles' sessions only to a monitor. */
  private static final Pattern PLAN_NEEDS_A_MONITOR =
      Pattern.compile(
          "\\bpg_stat_(?:get_(?:activity|backend_|progress_|wal_)\\w*|statements)(?=\\()");

  private static final Pattern WORD_NEEDS_A_MONITOR =
      Pattern.compile(
          "pg_stat_(?:get_)?(?:activity|replication|statements|ssl|gssapi|wal_(?:receiver|senders)|progress_\\w+)");

  private static final String QUOTED = "'[^']*+'|\"[^\"]*+\"";

  /** {@code plan} is the check's {@code EXPLAIN (VERBOSE)}. */
  void requireNone(Connection connection, String check, String plan) throws SQLException {
    String planned = plan.replaceAll(QUOTED, "");
    NamedCode code = NamedCode.withCallersRights(connection, layout.searchPath(), check);
    Optional<String> asks =
        find(PLAN_ASKS_FOR_THE_ROLE, planned).or(() -> find(WORD_ASKS_FOR_THE_ROLE, code));
    if (asks.isPresent()) {
      throw new IllegalArgumentException(
          ("its rows depend on who reads them, through %s, and a check runs as the ledger's role."
                  + " Read them in a SECURITY DEFINER function, or from the tables behind the view")
              .formatted(asks.get()));
    }
    Optional<String> sessions =
        find(PLAN_NEEDS_A_MONITOR, planned).or(() -> find(WORD_NEEDS_A_MONITOR, code));
    String monitors = "SELECT 1 WHERE pg_has_role('pg_read_all_stats', 'USAGE')";
    if (sessions.isPresent()
        && new CheckFunction(layout).call(connection, monitors, 1).size() == 1) {
      throw new SQLException(
          "to get every row of " + sessions.get() + " it needs pg_monitor", PostgresSetup.DENIED);
    }
  }

  private static Optional<String> find(Pattern pattern, String text) {
    return pattern.matcher(text).results().findFirst().map(MatchResult::group);
  }

  private static Optional<String> find(Pattern word, NamedCode code) {
    return code.words().stream().filter(word.asMatchPredicate()).sorted().findFirst();
  }
}
