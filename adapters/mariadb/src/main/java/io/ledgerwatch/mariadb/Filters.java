package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicaChannel;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A node's filters on what it logs and applies. Galera obeys both kinds, so rows that one leaves
 * out would stay on the node that took them, and a node that then misses a row is evicted.
 */
record Filters(Map<String, String> settings) {
  /**
   * The setting by which a node leaves out one of the run's tables, if any does. MySQL has no
   * filter among its variables, and MariaDB before 11.2 not the binlog's.
   *
   * @param members the {@code server_uuid} of each member, as far as they are known
   */
  static Optional<String> excluding(
      Connection connection, Database database, Map<String, String> variables, Set<String> members)
      throws SQLException {
    Product product = database.product();
    Map<String, String> all = new HashMap<>(variables);
    Sql.list(
            connection,
            row ->
                Map.of(
                    "binlog_do_db", row.getString("Binlog_Do_DB"),
                    "binlog_ignore_db", row.getString("Binlog_Ignore_DB")),
            product == Product.MARIADB
                    || variables.getOrDefault("version", "").matches("8\\.[01]\\..*")
                ? "SHOW MASTER STATUS"
                : "SHOW BINARY LOG STATUS")
        .forEach(all::putAll);
    return new Filters(all)
        .excluding(
            database,
            product == Product.MYSQL ? ReplicaChannel.all(connection, product) : List.of(),
            members);
  }

  /**
   * Each of MySQL's channels has filters of its own. Every channel from a member brings the run's
   * commits, and the first to bring one decides. Of channels from elsewhere, one must let them in.
   */
  private Optional<String> excluding(
      Database names, List<ReplicaChannel> channels, Set<String> members) {
    Function<ReplicaChannel, Optional<String>> filter =
        channel -> new Filters(channel.columns()).excluding(names);
    boolean noWayIn = channels.stream().map(filter).allMatch(Optional::isPresent);
    return excluding(names)
        .or(
            () ->
                channels.stream()
                    .filter(channel -> noWayIn || members.contains(channel.get("source_uuid")))
                    .flatMap(channel -> filter.apply(channel).stream())
                    .findFirst());
  }

  private Optional<String> excluding(Database names) {
    String database = names.name();
    return Stream.of(
            byDatabase("binlog", database),
            byDatabase("replicate", database),
            Stream.of(SqlTable.values())
                .flatMap(table -> byTable(database + "." + names.label(table)).stream())
                .findFirst(),
            Optional.of("replicate_rewrite_db")
                .filter(
                    name ->
                        list(name).stream()
                            .anyMatch(
                                r -> r.startsWith(database + "->") || r.equals("(" + database))))
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** A list of what to do overrules a list of what to ignore. */
  private Optional<String> byDatabase(String kind, String database) {
    String only = kind + "_do_db";
    return list(only).isEmpty()
        ? Optional.of(kind + "_ignore_db").filter(name -> list(name).contains(database))
        : Optional.of(only).filter(name -> !list(name).contains(database));
  }

  /** The first rule that matches decides. If none does, any list of what to do leaves it out. */
  private Optional<String> byTable(String table) {
    for (String rule : List.of("do", "ignore", "wild_do", "wild_ignore")) {
      String name = "replicate_" + rule + "_table";
      if (list(name).stream()
          .anyMatch(each -> rule.startsWith("wild") ? like(each, table) : each.equals(table))) {
        return Optional.of(name).filter(any -> rule.endsWith("ignore"));
      }
    }
    return Stream.of("replicate_do_table", "replicate_wild_do_table")
        .filter(name -> !list(name).isEmpty())
        .findFirst();
  }

  private List<String> list(String name) {
    return Stream.of(settings.getOrDefault(name, "").split(",", -1))
        .filter(each -> !each.isEmpty())
        .toList();
  }

  private static boolean like(String pattern, String text) {
    StringBuilder regex = new StringBuilder();
    Pattern.compile("\\\\?(.)")
        .matcher(pattern)
        .results()
        .forEach(
            part ->
                regex.append(
                    switch (part.group()) {
                      case "%" -> ".*";
                      case "_" -> ".";
                      default -> Pattern.quote(part.group(1));
                    }));
    return text.matches("(?i)" + regex);
  }
}
