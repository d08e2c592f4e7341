package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.StoreAdapter.Needs;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.MariaSplitter;
import io.ledgerwatch.sql.Script;
import io.ledgerwatch.sql.Script.Command;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs a user's setup in the run's empty database, and tries what it has made. Its login's
 * privileges keep it there. The patterns here guard nothing: they let a dump run as it is.
 */
record MariaSetup(Database database, Script script) {
  private static final String INTEGERS = "tinyint|smallint|mediumint|int|bigint";
  private static final String ON_DATABASE =
      "(/\\*!\\d* )?(use|(create( or replace)?|drop) (database|schema))";

  private static final String CREATES = "(/\\*!\\d* )?create(?!( or replace)? temporary)";

  /** A statement that holds another, as a procedure or PREPARE does, or that alters a name. */
  private static final String MAKES_INDIRECTLY = "(?!insert|replace).+\\b(create|rename)";

  private static final String HAS_DEFINER =
      "(?!insert|replace).*\\bcreate\\b((?!\\b(table|index|database|schema)\\b).){0,300}?\\b(view|function|procedure|trigger|event)";

  /** A dump has these. They would keep its tables from the other members, which would then halt. */
  private static final String ON_REPLICATION =
      "(/\\*!\\d* )?set [@\\w.\\s]*?(?<![\\w])(sql_log_bin|gtid_purged|gtid_slave_pos)";

  /** A dump names each object's definer, whose privileges that would have. */
  private static final Pattern DEFINER =
      Pattern.compile(
          "(?i)\\A((?:/\\*M?!\\d*|\\*/|\\s|create|alter|or\\s+replace|algorithm\\s*=\\s*\\w+)++)definer *= *(?:%s)(?:@(?:%1$s)|\\(\\))?"
              .formatted("`[^`]*+`|'[^']*+'|\"[^\"]*+\"|[\\w.$]++"));

  /** The errors for a privilege that is lacking. */
  static final Set<Integer> DENIED = Set.of(1044, 1142, 1143, 1227, 1370);

  /** With another value of one of these, a replica could miss a statement that others need. */
  private static final String PLACE =
      "SELECT concat_ws(' ', hex(database()) /*M! , @@wsrep_on, @@wsrep_OSU_method, @@skip_replication */) LIMIT 1";

  private static final Pattern LINE = Pattern.compile(" at line ([0-9]{1,9})\\z");

  /** No such function, or a wrong number of arguments. */
  private static final Set<Integer> WRONG_SIGNATURE = Set.of(1305, 1318);

  /** A row with too many or too few values, as {@code SELECT *} gives once a column is added. */
  private static final Set<Integer> WRONG_WIDTH = Set.of(1136, 1222);

  /** Reads the plan's setup, if it has one. */
  static Optional<MariaSetup> of(Database database) {
    return database
        .columns()
        .setup()
        .map(file -> new MariaSetup(database, Script.read(file, MariaSplitter::split)));
  }

  /**
   * Closes the first connection, as the setup may have set or locked anything. The second lists
   * what the setup makes as it goes, so that a run which fails or is killed leaves that known.
   */
  void run(Connection connection, Connection keeper) throws SQLException {
    try (connection) {
      runCommands(connection, keeper);
    } finally {
      if (Contents.isMarked(keeper, database, MariaInventory.TABLE)) {
        new MariaInventory(database).take(keeper);
      }
    }
  }

  private void runCommands(Connection connection, Connection keeper) throws SQLException {
    // A routine keeps the mode in which it was made.
    new MariaSchema(database).alterTables(connection, "SET SESSION sql_mode = DEFAULT");
    String own =
        ON_DATABASE
            + " (/\\*.*?\\*/ |if (not )?exists )?`?(?-i:"
            + Pattern.quote(database.name())
            + ")";
    Optional<String> place = Sql.text(connection, PLACE);
    MariaInventory inventory = new MariaInventory(database);
    Set<String> unlisted = new LinkedHashSet<>();
    for (Command command : script.commands()) {
      if (command.is(ON_REPLICATION) || command.is(own)) {
        continue;
      }
      Optional<String> names = namesMadeBy(command);
      if (names.isPresent()) {
        unlisted.add(names.get());
        inventory.announce(keeper, String.join(" ", unlisted));
      }
      execute(connection, command);
      if (!Sql.text(connection, PLACE).equals(place)) {
        throw script.refusal(command.offset(), staysInside() + ", and on every member");
      }
      if (command.is(CREATES)) {
        inventory.take(keeper);
        unlisted.clear();
      }
    }
  }

  /** Some text that has the name of each object which a statement may make. */
  private Optional<String> namesMadeBy(Command command) {
    if (command.is(CREATES)) {
      return Optional.of(command.sql().split("(?i)\\(|\\sas\\s", 2)[0]);
    }
    if (command.is("call|execute")) {
      return Optional.of(
          script.commands().stream()
              .filter(any -> any.is(MAKES_INDIRECTLY))
              .map(Command::sql)
              .collect(Collectors.joining(" ")));
    }
    return Optional.of(command.sql()).filter(any -> command.is("rename|" + MAKES_INDIRECTLY));
  }

  /** Its first statement that may make a view, routine, trigger or event, which has a definer. */
  Optional<Command> firstWithDefiner() {
    return script.commands().stream().filter(command -> command.is(HAS_DEFINER)).findFirst();
  }

  private String staysInside() {
    return "a setup stays in the run's database, "
        + database.quoted()
        + ", which store.prefix names";
  }

  /** Refuses a ledger that a run cannot use. It opens a few accounts, pays once, and rolls back. */
  void rehearse(Connection connection, Needs needs, Style style) throws SQLException {
    requireTable(connection);
    requireNoKeyOutwards(connection);
    script.requireEmpty(connection, database);
    Statements statements = new Statements(database, style);
    long end = Keys.of(Keys.ACCOUNTS, needs.accounts());
    long first = Keys.of(Keys.ACCOUNTS, 0);
    long tried = Keys.of(Keys.ACCOUNTS, LedgerCall.trialAccount(needs));
    Sql.execute(connection, "START TRANSACTION");
    try {
      for (KeyRange some : List.of(new KeyRange(first, tried + 1), new KeyRange(end - 1, end))) {
        Sql.execute(connection, statements.fill(connection, some, SqlTable.value("1000")));
      }
    } catch (SQLException e) {
      throw script.refusal(
          "an account cannot be opened with %s: %s"
              .formatted(database.columns().opening(), said(connection, e)));
    }
    if (style == Style.CUSTOM) {
      pay(connection, statements, needs);
      for (LedgerCall call : LedgerCall.trials(needs)) {
        call(connection, statements, call);
      }
    } else {
      move(connection);
    }
    Sql.execute(connection, "ROLLBACK");
  }

  /**
   * MariaDB lets a login refer to a table that it can only read, which bars its owner's deletes.
   */
  private void requireNoKeyOutwards(Connection connection) throws SQLException {
    String outwards =
        "SELECT concat(table_name, ' refers to a table of ', unique_constraint_schema)"
            + " FROM information_schema.referential_constraints"
            + " WHERE constraint_schema = ? AND unique_constraint_schema <> constraint_schema";
    Optional<String> key = Sql.text(connection, outwards, database.name());
    if (key.isPresent()) {
      throw script.refusal(key.get() + "; " + staysInside());
    }
  }

  /** Fires the accounts' triggers. They may refuse these made-up amounts. */
  private void move(Connection connection) throws SQLException {
    SqlTable table = SqlTable.ACCOUNT;
    try {
      Sql.execute(
          connection,
          "UPDATE %s SET %s = %2$s + if(%s = 0, -1, 1) WHERE %3$s < 2"
              .formatted(
                  database.name(table), database.quotedColumn(table), database.quotedId(table)));
    } catch (SQLException e) {
      String said = said(connection, e);
      if (DENIED.contains(e.getErrorCode())) {
        throw script.refusal("a balance cannot be changed: " + said);
      }
    }
  }

  private void requireTable(Connection connection) throws SQLException {
    String engine =
        "SELECT coalesce(engine, table_type) FROM information_schema.tables WHERE table_schema = ? AND table_name = ?";
    for (SqlTable own : List.of(SqlTable.RECEIPT, SqlTable.MARKER)) {
      if (Sql.text(connection, engine, database.name(), own.label()).isPresent()) {
        throw script.takesName(own);
      }
    }
    SqlTable table = SqlTable.ACCOUNT;
    if (!database.hasSnapshots(connection, table)) {
      throw script.refusal(
          "it makes no InnoDB table "
              + database.name(table)
              + "; name yours in store.options.account_table");
    }
    Optional<String> key = database.columns().accountKey();
    if (key.isPresent()) {
      requireType(connection, "account_key", key.get(), LedgerAccounts.KEY_TEXTS + "|binary");
      new LedgerAccounts(database).addNumbers(connection);
    }
    requireType(connection, "account_id", database.id(table), INTEGERS);
    requireType(connection, "account_balance", database.column(table), INTEGERS + "|decimal");
    if (database.indexed(connection, table).equals(database.name(table))) {
      throw script.refusal(
          database.name(table) + " needs a primary key or a unique index on its id");
    }
  }

  private void requireType(Connection connection, String option, String column, String types)
      throws SQLException {
    script.requireType(
        option,
        database.identifier(column),
        new LedgerAccounts(database).type(connection, column),
        types);
  }

  /** An error that is not in the code may be the ledger's answer to these made-up amounts. */
  private void call(Connection connection, Statements statements, LedgerCall call)
      throws SQLException {
    Payment payment = new Payment("rehearsal-" + call.function().label(), call, null);
    try {
      Sql.execute(connection, statements.pay(payment).toList().get(0).sql());
    } catch (SQLException e) {
      if (isInTheCode(e)) {
        throw script.refusal(said(connection, e) + "; " + call.function().need() + advice(e));
      }
    }
  }

  private static boolean isInTheCode(SQLException failure) {
    return String.valueOf(failure.getSQLState()).startsWith("42")
        || WRONG_WIDTH.contains(failure.getErrorCode());
  }

  private String advice(SQLException failure) {
    return WRONG_WIDTH.contains(failure.getErrorCode())
        ? database.columns().addedColumnAdvice()
        : "";
  }

  private void pay(Connection connection, Statements statements, Needs needs) throws SQLException {
    boolean fees = needs.fees();
    String returns =
        "SELECT data_type FROM information_schema.routines WHERE routine_schema = ? AND routine_name = 'transfer' AND routine_type = 'FUNCTION'";
    Optional<String> type = Sql.text(connection, returns, database.name());
    if (type.isPresent() && !type.get().matches(INTEGERS)) {
      throw script.wrongSignature("transfer returns " + type.get(), database.columns(), fees);
    }
    String takes =
        "SELECT data_type FROM information_schema.parameters WHERE specific_schema = ? AND specific_name = 'transfer' AND routine_type = 'FUNCTION' AND ordinal_position = 2";
    Optional<String> account = Sql.text(connection, takes, database.name());
    if (database.columns().accountKey().isPresent()
        && account.filter(one -> !one.matches(LedgerAccounts.KEY_TEXTS)).isPresent()) {
      throw script.atFunction(
          "transfer takes an account as %s, and with store.options.account_key it is given a UUID as text"
              .formatted(account.get()));
    }
    Payment payment =
        new Payment("rehearsal", 0, LedgerCall.trialAccount(needs), 1, 1, fees ? 1 : 0, null);
    try {
      Sql.execute(connection, statements.pay(payment).toList().get(0).sql());
    } catch (SQLException e) {
      String said = said(connection, e);
      if (WRONG_SIGNATURE.contains(e.getErrorCode())) {
        throw script.wrongSignature(said, database.columns(), fees);
      }
      if (isInTheCode(e)) {
        throw script.atFunction("a call of transfer fails: " + said + advice(e));
      }
    }
  }

  private void execute(Connection connection, Command command) throws SQLException {
    try {
      Sql.execute(connection, DEFINER.matcher(command.sql()).replaceFirst("$1"));
    } catch (SQLException e) {
      Matcher line = LINE.matcher(said(connection, e));
      long before = line.find() ? Math.max(0, Long.parseLong(line.group(1)) - 1) : 0;
      int within = command.sql().lines().limit(before).mapToInt(each -> each.length() + 1).sum();
      throw script.refusal(command.offset() + within, line.replaceFirst(""));
    }
  }

  /** The server's own words, unless it is the connection that has failed. */
  private String said(Connection connection, SQLException failure) throws SQLException {
    if (connection.isClosed()) {
      throw failure;
    }
    return MariaServer.withoutUser(failure).replaceFirst("^\\(conn=[0-9]+\\) ", "")
        + (DENIED.contains(failure.getErrorCode()) ? "; " + staysInside() : "");
  }
}
