package io.ledgerwatch.cli.plan;

import io.ledgerwatch.cli.plan.Plan.PlannedBug;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Reads {@code [[bugs]]}. */
final class BugReader {
  private static final int MAX_STRIKES = 100_000;

  private BugReader() {}

  static List<PlannedBug> bugs(Table root, Plan.Store store) {
    List<Table> tables = root.tables("bugs");
    if (!tables.isEmpty() && !store.reference()) {
      throw root.error("bugs", "only the reference store has bugs to plant");
    }
    List<PlannedBug> bugs = tables.stream().map(table -> bug(table, store)).toList();
    try {
      Mode mode = store.reference() ? Mode.of(store.options()) : Mode.PLAIN;
      for (int id = 0; id < bugs.size(); id++) {
        Optional<String> objection = bugs.get(id).arming(id).bug().objection(mode);
        if (objection.isPresent()) {
          throw tables.get(id).error("name", objection.get());
        }
      }
    } catch (IllegalArgumentException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
    return bugs;
  }

  private static PlannedBug bug(Table table, Plan.Store store) {
    table.only("name", "at", "count", "copy", "for", "shard").require("name");
    Bug bug = table.choice("name", List.of(Bug.values()), Bug::label);
    if (bug.copies().isEmpty()) {
      table.forbid(bug.label() + " strikes every copy at once, so it takes no copy", "copy");
    }
    return new PlannedBug(
        bug,
        table.time("at", Duration.ofSeconds(20), Duration.ZERO),
        table.count("count", 1, 1, MAX_STRIKES),
        table.has("copy") ? table.choice("copy", bug.copies()) : bug.defaultCopy().orElse(null),
        table.optionalTime("for", Duration.ofMillis(1)),
        table.count("shard", 0, 1, store.shards()));
  }
}
