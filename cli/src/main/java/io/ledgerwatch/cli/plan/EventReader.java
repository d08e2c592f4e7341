package io.ledgerwatch.cli.plan;

import io.ledgerwatch.cli.plan.Plan.Action;
import io.ledgerwatch.cli.plan.Plan.Fault;
import io.ledgerwatch.cli.plan.Plan.PlannedBug;
import io.ledgerwatch.cli.plan.Plan.Share;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads what a plan makes happen during the run: {@code [[bugs]]} and {@code [[faults]]}. */
final class EventReader {
  private static final Pattern FRACTION = Pattern.compile(" *(\\d{1,6}) *(?:/ *(\\d{1,6}) *)?");
  private static final int MAX_STRIKES = 100_000;

  private EventReader() {}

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

  static List<Fault> faults(Table root) {
    return root.tables("faults").stream().map(EventReader::fault).toList();
  }

  /** Only its adapter knows how many members a throwaway cluster has, so the launcher checks it. */
  static void checkTargets(Table root, Plan plan) {
    if (plan.store().reference() || !plan.store().endpoints().isEmpty()) {
      Topology topology = Topology.of(plan);
      List<Table> tables = root.tables("faults");
      for (int i = 0; i < tables.size(); i++) {
        Table table = tables.get(i);
        topology
            .objection(plan.faults().get(i), plan.store())
            .ifPresent(
                cause -> {
                  throw table.error("target", cause);
                });
      }
    }
  }

  private static PlannedBug bug(Table table, Plan.Store store) {
    table.only("name", "at", "count", "copy", "for", "shard").require("name");
    List<String> names = Arrays.stream(Bug.values()).map(Bug::label).toList();
    Bug bug = Bug.named(table.choice("name", names)).orElseThrow();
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

  private static Fault fault(Table table) {
    table.only("at", "action", "target", "share", "for", "every").require("at", "action", "target");
    String verb = table.choice("action", Arrays.stream(Action.values()).map(Action::verb).toList());
    return new Fault(
        table.time("at", Duration.ZERO, Duration.ZERO),
        Action.valueOf(verb.toUpperCase(Locale.ROOT)),
        table.text("target", ""),
        share(table),
        table.optionalTime("for", Duration.ZERO),
        table.optionalTime("every", Duration.ofMillis(100)));
  }

  private static Share share(Table table) {
    if (!table.has("share") || table.value("share").asString("").equals("all")) {
      return Share.ALL;
    }
    Matcher fraction = FRACTION.matcher(table.value("share").asString(""));
    if (fraction.matches()) {
      long parts = Long.parseLong(fraction.group(1));
      long whole = fraction.group(2) == null ? 1 : Long.parseLong(fraction.group(2));
      if (parts > 0 && parts <= whole) {
        return new Share(parts, whole);
      }
    }
    throw table.expected("share", "a fraction above 0 and up to 1, such as \"1/3\"");
  }
}
