package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.binlog.LoggedStatement;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a session's login may do, inside and outside the run's database, as its server lists it. */
record Grants(Database database) {
  private static final String EVERY = "*";
  private static final String ALL = "ALL PRIVILEGES";
  private static final String GRANT_OPTION = "GRANT OPTION";

  /** Those that change nothing. Any other may, also one of a later release. */
  private static final Set<String> READING =
      Set.of(
          "USAGE",
          "SELECT",
          "PROCESS",
          "SHOW DATABASES",
          "SHOW VIEW",
          "SHOW_ROUTINE",
          "SHOW CREATE ROUTINE",
          "REPLICATION SLAVE",
          "REPLICATION CLIENT",
          "BINLOG MONITOR",
          "SLAVE MONITOR");

  private static final String NAME = "\\*|`(?:[^`]|``)*+`";
  private static final Pattern LINE =
      Pattern.compile(
          "(?s)GRANT (?<privileges>(?:`[^`]*+`|[^`])+?) ON (?<on>[A-Z ]*+(?<db>%s)\\.(?<object>%1$s)) TO (?<to>.*)"
              .formatted(NAME));

  /** A line that gives a role or a proxy, or takes a privilege away. */
  private static final Pattern NO_PRIVILEGE =
      Pattern.compile("GRANT `|GRANT PROXY ON |REVOKE |SET DEFAULT ROLE ");

  /**
   * One privilege.
   *
   * @param on its target, as the server writes that
   * @param schema a pattern for LIKE if {@code isWhole}, and otherwise a name
   */
  private record Grant(
      String privilege, String on, String schema, boolean isWhole, boolean isPublic) {
    boolean isGlobal() {
      return on.equals("*.*");
    }

    boolean gives(String wanted) {
      return privilege.equals(wanted) || (privilege.equals(ALL) && !wanted.equals(GRANT_OPTION));
    }
  }

  /**
   * A privilege by which the login, in any of its roles, could change something outside the run's
   * database. The session's role may be another afterwards.
   */
  Optional<String> beyondTheRun(Connection connection) throws SQLException {
    List<Grant> all = new ArrayList<>(active(connection));
    for (String role : roles(connection)) {
      Sql.execute(connection, "SET ROLE " + role);
      all.addAll(active(connection));
    }
    for (Grant grant : all) {
      if (!READING.contains(grant.privilege) && reachesOthers(connection, grant)) {
        return Optional.of(grant.privilege + " ON " + grant.on.replaceAll("\\p{Cntrl}", "?"));
      }
    }
    return Optional.empty();
  }

  /** Whether the login may make another, and give that its privileges on the run's database. */
  boolean mayMakeALogin(Connection connection) throws SQLException {
    boolean mayGrant = false;
    for (Grant grant : active(connection)) {
      mayGrant |= grant.gives(GRANT_OPTION) && coversTheRun(connection, grant);
    }
    return mayGrant && hasEverywhere(connection, "CREATE USER");
  }

  /**
   * Whether the login surely has a privilege on all of the run's database. Of several patterns that
   * match it, the server heeds one, and an exact name comes first.
   */
  boolean hasOnTheRun(Connection connection, String privilege) throws SQLException {
    Map<String, Boolean> byPattern = new HashMap<>();
    for (Grant grant : active(connection)) {
      if (!grant.isGlobal() && coversTheRun(connection, grant)) {
        byPattern.merge(grant.schema, grant.gives(privilege), Boolean::logicalOr);
      }
    }
    String revoked = "REVOKE .*" + privilege + ".* ON " + Pattern.quote(database.quoted()) + ".*";
    return (hasEverywhere(connection, privilege)
            && lines(connection).stream().noneMatch(line -> line.matches(revoked)))
        || byPattern.getOrDefault(
            database.name(), !byPattern.isEmpty() && !byPattern.containsValue(false));
  }

  /** Whether the server would take the login's commits though it has {@code read_only}. */
  boolean overridesReadOnly(Connection connection) throws SQLException {
    return hasEverywhere(connection, "SUPER", "CONNECTION_ADMIN", "READ_ONLY ADMIN");
  }

  /** Whether the login may turn {@code sql_log_bin} off. */
  boolean maySkipTheBinlog(Connection connection) throws SQLException {
    return hasEverywhere(
        connection, "SUPER", "SYSTEM_VARIABLES_ADMIN", "SESSION_VARIABLES_ADMIN", "BINLOG ADMIN");
  }

  /** Whether the login may let another read every database. */
  boolean mayShareReading(Connection connection) throws SQLException {
    return hasEverywhere(connection, "SELECT") && hasEverywhere(connection, GRANT_OPTION);
  }

  private static boolean hasEverywhere(Connection connection, String... anyOf) throws SQLException {
    return active(connection).stream()
        .anyMatch(grant -> grant.isGlobal() && Stream.of(anyOf).anyMatch(grant::gives));
  }

  private boolean coversTheRun(Connection connection, Grant grant) throws SQLException {
    String like = "SELECT 1 FROM dual WHERE ? LIKE CAST(? AS binary)";
    return grant.isGlobal()
        || (grant.isWhole && Sql.text(connection, like, database.name(), grant.schema).isPresent());
  }

  /**
   * An underscore makes the run's own name a pattern, and a new MariaDB opens the databases named
   * test to all. Those two count only once a database that they match holds something.
   */
  private boolean reachesOthers(Connection connection, Grant grant) throws SQLException {
    if (!grant.isWhole) {
      return !grant.schema.equals(database.name());
    }
    String held =
        """
        SELECT 1 FROM information_schema.schemata WHERE schema_name LIKE ? AND schema_name <> CAST(? AS binary)
          AND (EXISTS (SELECT 1 FROM information_schema.tables WHERE table_schema = schema_name)
            OR EXISTS (SELECT 1 FROM information_schema.routines WHERE routine_schema = schema_name))""";
    return grant.isGlobal()
        || !(grant.isPublic || coversTheRun(connection, grant))
        || Sql.text(connection, held, grant.schema, database.name()).isPresent();
  }

  /** MariaDB has one role at a time. */
  private List<String> roles(Connection connection) throws SQLException {
    return database.product() == Product.MYSQL
        ? List.of("ALL")
        : Sql.list(
            connection,
            row -> database.identifier(row.getString(1)),
            "SELECT role_name FROM information_schema.applicable_roles WHERE grantee = current_user()");
  }

  private static List<String> lines(Connection connection) throws SQLException {
    Sql.execute(connection, "SET SESSION sql_quote_show_create = ON");
    return Sql.list(connection, row -> row.getString(1), "SHOW GRANTS");
  }

  private static List<Grant> active(Connection connection) throws SQLException {
    return lines(connection).stream()
        .filter(line -> !NO_PRIVILEGE.matcher(line).lookingAt())
        .flatMap(Grants::parse)
        .toList();
  }

  /** A line may hold the hash of a password, so no message quotes it. */
  private static Stream<Grant> parse(String text) {
    Matcher line = LINE.matcher(text);
    if (!line.matches()) {
      return Stream.of(new Grant("an unknown privilege", "*.*", EVERY, true, false));
    }
    String to = line.group("to");
    String privileges =
        line.group("privileges").replaceAll(" \\((?:`[^`]*+`|[^`)])*+\\)", "")
            + (to.contains(" WITH " + GRANT_OPTION) ? "," + GRANT_OPTION : "");
    return Stream.of(privileges.split(", ?", -1))
        .map(
            privilege ->
                new Grant(
                    privilege,
                    line.group("on"),
                    LoggedStatement.unquoted(line.group("db")),
                    line.group("object").equals(EVERY),
                    to.equals("PUBLIC")));
  }
}
