package io.ledgerwatch.postgresql.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.sql.Script;
import io.ledgerwatch.sql.Script.Command;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Runs a user's setup as the {@link LedgerRole}, inside the caller's transaction, so that a failure
 * leaves nothing.
 */
public record PostgresSetup(SchemaNames layout, Script script) {
  private static final Duration FOR_A_STATEMENT = Duration.ofMinutes(10);

  /** The state of an error for a right that is lacking. */
  public static final String DENIED = "42501";

  /** What the one transaction makes needless. */
  private static final String SKIPPED = "begin|start transaction|commit|end|vacuum";

  /**
   * All that a setup makes belongs to the ledger's role. A dump also comments on what that does not
   * own.
   */
  private static final String OF_OTHER_OWNERS =
      "(re)?set (session |local )?(role|session authorization)|comment on (schema|extension)"
          + "|alter default privileges for (role|user)"
          + "|alter [^,(]*(\\(.*\\))? owner to (\\w+|\"[^\"]+\")$";

  /** No function can run these, and they run none of the user's code. */
  private static final String SAVEPOINTS = "savepoint|release|rollback";

  private static final String ENDS_TRANSACTION =
      "(rollback|abort)(?!( work| transaction)? to)|prepare transaction";

  /** The words that start an index which no transaction may make. */
  private static final Pattern CONCURRENTLY =
      Pattern.compile("(?i)^(create\\s+(?:unique\\s+)?index\\s+)concurrently\\b");

  /** Reads the plan's setup, if it has one. */
  public static Optional<PostgresSetup> of(SchemaNames layout) {
    return layout
        .columns()
        .setup()
        .map(file -> new PostgresSetup(layout, Script.read(file, PsqlSplitter::split)));
  }

  /** The schema and the run's procedure must be there. */
  void run(Connection connection) throws SQLException {
    Inventory inventory = new Inventory(layout);
    String before = inventory.survey(connection);
    NamedCode code =
        NamedCode.of(
            connection,
            layout.searchPath(),
            script.commands().stream().map(Command::sql).collect(Collectors.joining(";")));
    new LedgerRole(layout).run(connection, script::refusal, on -> runAll(on, code));
    inventory.record(connection, before);
    new AccountTable(layout, script).adopt(connection);
  }

  /** The server's own words for an error, unless it is the connection that has failed. */
  String said(Connection connection, SQLException failure) throws SQLException {
    if (connection.isClosed() || String.valueOf(failure.getSQLState()).matches("(08|57P).*")) {
      throw failure;
    }
    return details(failure)
            .map(
                said ->
                    said.getMessage() + (said.getDetail() == null ? "" : ". " + said.getDetail()))
            .orElse(String.valueOf(failure.getMessage()))
        + (DENIED.equals(failure.getSQLState())
            ? " (a ledger's role may change only what its setup makes, and "
                + new LedgerRole(layout).readsOnly()
                + ")"
            : "");
  }

  static Optional<ServerErrorMessage> details(SQLException failure) {
    return failure instanceof PSQLException own
        ? Optional.ofNullable(own.getServerErrorMessage())
        : Optional.empty();
  }

  /** Leaves the session with the settings that it had. */
  private void runAll(Connection connection, NamedCode code) throws SQLException {
    Inventory inventory = new Inventory(layout);
    LedgerCalls calls = new LedgerCalls(layout);
    String before = inventory.survey(connection);
    Duration usual = Duration.ofMillis(connection.getNetworkTimeout());
    PostgresServer.limit(connection, FOR_A_STATEMENT);
    calls.beforeSetup(connection);
    Sql.execute(connection, "SET LOCAL search_path = " + layout.searchPath());
    for (Command command : script.commands()) {
      if (command.is(ENDS_TRANSACTION)) {
        throw script.refusal(
            command.offset(), "a setup runs as one transaction, and may not end it");
      }
      if (!command.is(SKIPPED) && !command.is(OF_OTHER_OWNERS) && !command.is(makingOwnSchema())) {
        execute(connection, command);
      }
    }
    execute(
        connection, new Command(script.text().length() - 1, "SET CONSTRAINTS ALL IMMEDIATE", ""));
    Sql.execute(connection, "RESET ALL; DISCARD TEMP; " + PostgresServer.localSettings(connection));
    Optional<String> changed = inventory.changed(connection, before);
    if (changed.isPresent()) {
      throw script.refusal(
          "it changes or drops %s, which is not the run's, so it was rolled back"
              .formatted(changed.get()));
    }
    calls.afterSetup(connection, code);
    PostgresServer.limit(connection, usual);
  }

  /** The run's schema is there already, and is empty. */
  private String makingOwnSchema() {
    String name = Pattern.quote(layout.schema().replace("\"", "\"\"")).replace(" ", "\\E\\x20\\Q");
    return "(create|drop) schema (if (not )?exists )?(\"(?-i:%s)\"|%1$s)( cascade)?$"
        .formatted(name);
  }

  private void execute(Connection connection, Command command) throws SQLException {
    String sql = CONCURRENTLY.matcher(command.sql()).replaceFirst("$1" + " ".repeat(12));
    try {
      if (command.is("copy .*\\bfrom stdin")) {
        byte[] rows = command.input().getBytes(UTF_8);
        CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
        copy.writeToCopy(rows, 0, rows.length);
        copy.endCopy();
      } else if (command.is(SAVEPOINTS)) {
        Sql.execute(connection, sql);
      } else {
        new LedgerCalls(layout).execute(connection, sql);
      }
    } catch (SQLException e) {
      int position =
          details(e)
              .filter(said -> String.valueOf(said.getInternalQuery()).startsWith(sql))
              .map(ServerErrorMessage::getInternalPosition)
              .orElse(0);
      int within =
          sql.codePoints().limit(Math.max(0, position - 1)).map(Character::charCount).sum();
      throw script.refusal(command.offset() + within, said(connection, e));
    }
  }
}
