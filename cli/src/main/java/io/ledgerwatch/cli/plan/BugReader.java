package io.ledgerwatch.cli.plan;

import io.ledgerwatch.cli.plan.Plan.PlannedBug;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.hosted.Switch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Reads {@code [[bugs]]}. */
final class BugReader {
  private static final int MAX_STRIKES = 100_000;

  private BugReader() {}

  static List<PlannedBug> bugs(PlanTable root, Plan.Store store) {
    List<PlanTable> tables = root.tables("bugs");
    List<Switch> switches = store.traits().switches();
    if (!tables.isEmpty() && switches.isEmpty()) {
      throw root.error("bugs", "only the " + Plan.Store.DEFAULT_KIND + " store has bugs to plant");
    }
    return tables.stream().map(table -> bug(table, switches, store)).toList();
  }

  /** Lets a hosted store refuse its options, and the bugs that it cannot plant under them. */
  static void check(PlanTable root, Plan plan) {
    Optional<HostedStore> store;
    try {
      store = plan.store().traits().plantable(plan);
    } catch (IllegalArgumentException refusal) {
      throw root.table("store").error("options", String.valueOf(refusal.getMessage()));
    }
    for (int id = 0; id < plan.bugs().size(); id++) {
      try {
        store.orElseThrow().check(plan.bugs().get(id).order(id));
      } catch (IllegalArgumentException refusal) {
        throw root.tables("bugs").get(id).error("name", String.valueOf(refusal.getMessage()));
      }
    }
  }

  private static PlannedBug bug(PlanTable table, List<Switch> switches, Plan.Store store) {
    table.only("name", "at", "count", "copy", "for", "shard").require("name");
    Switch bug = table.choice("name", switches, Switch::label);
    if (bug.copies().isEmpty()) {
      table.forbid(bug.label() + " strikes every copy at once, so it takes no copy", "copy");
    }
    return new PlannedBug(
        bug,
        table.time("at", Duration.ofSeconds(20), Duration.ZERO),
        table.count("count", 1, 1, MAX_STRIKES),
        table.has("copy") ? table.choice("copy", bug.copies()) : bug.defaultCopy(),
        table.optionalTime("for", Duration.ofMillis(1)),
        table.count("shard", 0, 1, store.shards()));
  }
}
