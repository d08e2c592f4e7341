package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.CheckQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Reads {@code [[checks]]}. */
final class CheckReader {
  private static final int MAX_CHECKS = 32;
  private static final int MAX_NAME = 100;
  private static final int MAX_QUERY = 20_000;
  private static final Duration LEAST_TIMEOUT = Duration.ofMinutes(1);

  /** A ledger's tables grow with the load, so a check may take this part of its length. */
  private static final int LOAD_PER_TIMEOUT = 10;

  private CheckReader() {}

  static List<CheckQuery> checks(PlanTable root, Duration duration) {
    Duration usual =
        Collections.max(
            List.of(LEAST_TIMEOUT, Duration.ofSeconds(duration.toSeconds() / LOAD_PER_TIMEOUT)));
    List<CheckQuery> checks = new ArrayList<>();
    for (PlanTable table : root.tables("checks")) {
      table.only("name", "query", "timeout").require("name", "query");
      String name = table.text("name", "").strip();
      String query = table.text("query", "");
      if (name.length() > MAX_NAME || name.chars().anyMatch(Character::isISOControl)) {
        throw table.expected("name", "one line of up to " + MAX_NAME + " characters");
      }
      if (checks.stream().anyMatch(other -> other.name().equals(name))) {
        throw table.error("name", "another check is named \"" + name + "\"");
      }
      if (query.length() > MAX_QUERY) {
        throw table.expected("query", "up to " + MAX_QUERY + " characters");
      }
      checks.add(new CheckQuery(name, query, table.time("timeout", usual, Duration.ofSeconds(1))));
    }
    if (checks.size() > MAX_CHECKS) {
      throw root.error("checks", "expected at most " + MAX_CHECKS);
    }
    return List.copyOf(checks);
  }
}
