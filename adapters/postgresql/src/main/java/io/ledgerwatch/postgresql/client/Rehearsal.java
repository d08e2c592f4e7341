package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.api.StoreAdapter.Needs;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.postgresql.util.ServerErrorMessage;

/**
 * Opens a few accounts and makes one payment in a setup's tables, and rolls that back. The server
 * finds most mistakes in a function only when it runs. This gives an early refusal; what keeps a
 * ledger from harm is its {@link LedgerRole}.
 */
public record Rehearsal(PostgresSetup setup, Needs needs, Style style) {
  /**
   * Errors in the code, and a timeout. Any other may be the ledger's answer to these made-up
   * amounts.
   */
  private static final String MISTAKES = "(42|0A|2F|3F).*|23502|57014";

  /** The state of a syntax error, which a row with too many values has too. */
  private static final String WRONG_WIDTH = "42601";

  /** After a refusal the connection is in a failed transaction. */
  public void on(Connection connection) throws SQLException {
    SchemaNames layout = setup.layout();
    Sql.execute(
        connection,
        "BEGIN; "
            + PostgresServer.localSettings(connection)
            + "SET LOCAL statement_timeout = '20s'");
    setup.script().requireEmpty(connection, layout);
    open(connection, layout);
    if (style == Style.CUSTOM) {
      pay(connection, layout);
      for (LedgerCall call : LedgerCall.trials(needs)) {
        call(connection, layout, call);
      }
    } else {
      update(connection);
    }
    Sql.execute(connection, "ROLLBACK");
  }

  private void open(Connection connection, SchemaNames layout) throws SQLException {
    for (long id :
        LongStream.of(0, 1, 2, LedgerCall.trialAccount(needs), needs.accounts() - 1)
            .filter(id -> id < needs.accounts())
            .distinct()
            .toArray()) {
      try {
        Sql.execute(connection, "SAVEPOINT unopened");
        new LedgerCalls(layout).open(connection, id, id, 1000);
      } catch (SQLException e) {
        // A row that fits no partition has the state of a failed check, and names none.
        if (!"23514".equals(e.getSQLState())
            || PostgresSetup.details(e).map(ServerErrorMessage::getConstraint).isEmpty()) {
          throw setup
              .script()
              .refusal(
                  "the account %d cannot be opened with %s: %s"
                      .formatted(id, layout.columns().opening(), setup.said(connection, e)));
        }
        Sql.execute(connection, "ROLLBACK TO unopened");
      }
    }
  }

  private void update(Connection connection) throws SQLException {
    try {
      take(connection, new Write(SqlTable.ACCOUNT, Write.Kind.RELATIVE).code(), "0", "1");
    } catch (SQLException e) {
      throw setup.script().refusal("an update of a balance fails: " + setup.said(connection, e));
    }
  }

  /** Takes one step as a transfer would, and fails if that shows a mistake. */
  private void take(Connection connection, int code, String ids, String value) throws SQLException {
    take(connection, code, ids, "", value);
  }

  private void take(Connection connection, int code, String ids, String old, String value)
      throws SQLException {
    Sql.tries(
        connection,
        "SELECT %s(1, 1, '{%d}', '{%s}', '{%s}', '{%s}')"
            .formatted(new LedgerCalls(setup.layout()).writer(), code, ids, old, value),
        state -> !state.matches(MISTAKES));
  }

  private void pay(Connection connection, SchemaNames layout) throws SQLException {
    String[] fee = needs.fees() ? new String[] {"1::bigint", "1::bigint"} : new String[0];
    requireBoolean(
        connection,
        "transfer",
        layout.transfer("'rehearsal'::text", "0::bigint", "1::bigint", "1::bigint", fee),
        said -> setup.script().wrongSignature(said, layout.columns(), needs.fees()));
    try {
      String ids = "0," + LedgerCall.trialAccount(needs) + (needs.fees() ? ",1,1,1" : ",1,0,0");
      take(connection, Write.PAY, ids, "rehearsal");
    } catch (SQLException e) {
      throw setup.script().atFunction(failure(connection, "transfer", e));
    }
  }

  private void call(Connection connection, SchemaNames layout, LedgerCall call)
      throws SQLException {
    String name = call.function().label();
    requireBoolean(
        connection,
        name,
        layout.call(call.function(), "'rehearsal'::text", "('{}'::bigint[])", "0"),
        said -> setup.script().refusal(said + "; " + call.function().need()));
    String ids = Write.ids(call).stream().map(String::valueOf).collect(Collectors.joining(","));
    try {
      take(connection, Write.CALL, ids, name, "rehearsal-" + name);
    } catch (SQLException e) {
      throw setup.script().refusal(failure(connection, name, e));
    }
  }

  private void requireBoolean(
      Connection connection,
      String name,
      String call,
      Function<String, IllegalArgumentException> refusal)
      throws SQLException {
    String type;
    try {
      // The planner drops this branch unread. Anywhere else it might look into the function's body,
      // or even call it, with the login's rights and without the run's search path.
      String unplanned = "CASE WHEN false THEN (SELECT " + call + ") END";
      type = Sql.text(connection, "SELECT pg_typeof(" + unplanned + ")::text").orElseThrow();
    } catch (SQLException e) {
      throw refusal.apply(setup.said(connection, e));
    }
    if (!type.equals("boolean")) {
      throw refusal.apply(name + " returns " + type);
    }
  }

  private String failure(Connection connection, String function, SQLException e)
      throws SQLException {
    return "a call of %s fails: %s%s%s"
        .formatted(
            function,
            setup.said(connection, e),
            PostgresSetup.details(e)
                .map(ServerErrorMessage::getWhere)
                .map(" (%s)"::formatted)
                .orElse(""),
            WRONG_WIDTH.equals(e.getSQLState())
                ? setup.layout().columns().addedColumnAdvice()
                : "");
  }
}
