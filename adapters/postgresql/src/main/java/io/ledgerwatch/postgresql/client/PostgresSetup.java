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
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Runs a user's setup inside the caller's transaction, so that a failure leaves nothing. */
public record PostgresSetup(SchemaNames layout, Script script) {
  private static final Duration FOR_A_STATEMENT = Duration.ofMinutes(10);

  /** What the one transaction makes needless. */
  private static final String SKIPPED = "begin|start transaction|commit|end|vacuum";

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
    Optional<String> changed = new Inventory(layout).take(connection, this::runAll);
    if (changed.isPresent()) {
      throw script.refusal(
          "it changes or drops %s, which is not the run's, so it was rolled back"
              .formatted(changed.get()));
    }
    new AccountTable(layout, script).adopt(connection);
  }

  /** The server's own words for an error, unless it is the connection that has failed. */
  static String said(Connection connection, SQLException failure) throws SQLException {
    if (connection.isClosed() || String.valueOf(failure.getSQLState()).matches("(08|57P).*")) {
      throw failure;
    }
    return details(failure)
        .map(said -> said.getMessage() + (said.getDetail() == null ? "" : ". " + said.getDetail()))
        .orElse(String.valueOf(failure.getMessage()));
  }

  static Optional<ServerErrorMessage> details(SQLException failure) {
    return failure instanceof PSQLException own
        ? Optional.ofNullable(own.getServerErrorMessage())
        : Optional.empty();
  }

  /** Leaves the session with the role and the settings that it had. */
  private void runAll(Connection connection) throws SQLException {
    String role = Sql.text(connection, "SELECT quote_ident(current_user)").orElseThrow();
    Duration usual = Duration.ofMillis(connection.getNetworkTimeout());
    PostgresServer.limit(connection, FOR_A_STATEMENT);
    layout.enter(connection);
    for (Command command : script.commands()) {
      if (command.is(ENDS_TRANSACTION)) {
        throw script.refusal(
            command.offset(), "a setup runs as one transaction, and may not end it");
      }
      if (!command.is(SKIPPED) && !command.is(makingOwnSchema())) {
        execute(connection, command);
      }
    }
    execute(
        connection, new Command(script.text().length() - 1, "SET CONSTRAINTS ALL IMMEDIATE", ""));
    Sql.execute(
        connection,
        "RESET SESSION AUTHORIZATION; RESET ROLE; RESET ALL; DISCARD TEMP; SET LOCAL ROLE " + role);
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
      } else {
        Sql.execute(connection, sql);
      }
    } catch (SQLException e) {
      int position = details(e).map(ServerErrorMessage::getPosition).orElse(0);
      int within =
          sql.codePoints().limit(Math.max(0, position - 1)).map(Character::charCount).sum();
      throw script.refusal(command.offset() + within, said(connection, e));
    }
  }
}
