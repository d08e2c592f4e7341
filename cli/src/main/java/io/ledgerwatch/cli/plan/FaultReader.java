package io.ledgerwatch.cli.plan;

import io.ledgerwatch.cli.plan.Plan.Fault;
import io.ledgerwatch.cli.plan.Plan.Share;
import java.nio.file.FileSystems;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads {@code [[faults]]}. */
final class FaultReader {
  private static final Pattern FRACTION = Pattern.compile(" *(\\d{1,6}) *(?:/ *(\\d{1,6}) *)?");
  private static final Duration MAX_DELAY = Duration.ofMinutes(1);

  private FaultReader() {}

  static List<Fault> faults(PlanTable root, Plan.Store store) {
    return root.tables("faults").stream().map(table -> fault(table, store)).toList();
  }

  /** Refuses a fault that would never come, or that has no node to hit. */
  static void check(PlanTable root, Plan plan) {
    List<PlanTable> tables = root.tables("faults");
    for (int i = 0; i < tables.size(); i++) {
      PlanTable table = tables.get(i);
      Fault fault = plan.faults().get(i);
      if (fault.after() != null && plan.fleet() != null && !onOwnMembers(plan, fault)) {
        throw table.error(
            "after", "in a fleet, is only for faults on members of a cluster that you run");
      }
      // Only its adapter knows the members of a throwaway cluster, so the launcher checks those.
      if (!plan.store().throwaway()) {
        Topology.of(plan)
            .objection(fault, plan)
            .ifPresent(
                cause -> {
                  throw table.error("target", cause);
                });
      }
    }
  }

  /** Reads {@code [campaign]}. */
  static Plan.Drawing drawing(PlanTable table, Plan.Store store) {
    table.only("lasts", "actions", "timeout");
    List<Duration> lasts =
        table.texts("lasts").stream()
            .map(text -> Duration.ofMillis(Units.millis(text).orElse(0)))
            .toList();
    if (table.has("lasts")
        && (lasts.size() != 2
            || lasts.get(0).isZero()
            || lasts.get(0).compareTo(lasts.get(1)) > 0
            || lasts.get(1).toDays() > 0)) {
      throw table.expected(
          "lasts", "the least and the greatest time, under a day, as in [\"25s\", \"40s\"]");
    }
    List<String> actions = table.texts("actions");
    for (String action : actions) {
      if (!named(store).contains(action) || Effect.QUESTIONS.contains(action)) {
        throw table.error(
            "actions", "\"%s\" is no action of your own in [store.commands]".formatted(action));
      }
    }
    return new Plan.Drawing(lasts, actions, timeout(table));
  }

  /** Only the first host applies those, so no other needs to know when. */
  private static boolean onOwnMembers(Plan plan, Fault fault) {
    return Topology.of(plan).candidates(fault.target()).stream()
        .allMatch(node -> node.role() == Node.Role.MEMBER);
  }

  private static List<String> named(Plan.Store store) {
    return store.commands().keySet().stream()
        .filter(
            key ->
                !Effect.isBuiltIn(key, store.commands().keySet()) && !key.startsWith(Effect.UNDO))
        .toList();
  }

  private static Duration timeout(PlanTable table) {
    return table.time("timeout", Effect.TIMEOUT, Duration.ofSeconds(1));
  }

  /** Refuses a fault that is due after the run's end. */
  static void requireInTime(PlanTable root, Plan plan) {
    List<PlanTable> tables = root.tables("faults");
    for (int i = 0; i < tables.size(); i++) {
      Fault fault = plan.faults().get(i);
      if (fault.after() == null && fault.at().compareTo(latestEnd(plan, fault.at())) > 0) {
        throw tables
            .get(i)
            .error(
                "at",
                "would never come: it is %s, and the run's duration is %s"
                    .formatted(Units.timeText(fault.at()), Units.timeText(plan.duration())));
      }
    }
  }

  /** The clock of load stops in a pause, so each fault before this time may lengthen the run. */
  private static Duration latestEnd(Plan plan, Duration time) {
    Duration end = plan.duration();
    for (Fault earlier : plan.faults()) {
      if (earlier.at().compareTo(time) < 0) {
        Duration pause = Objects.requireNonNullElse(earlier.length(), plan.pass().maxPause());
        Duration every = earlier.every();
        long times = every == null ? 1 : 1 + plan.duration().dividedBy(every);
        end = end.plus(pause.multipliedBy(times));
      }
    }
    return end;
  }

  private static Fault fault(PlanTable table, Plan.Store store) {
    List<String> named = named(store);
    table.only(keys(Action.builtIn())).require("at", "action");
    String verb =
        table.choice(
            "action",
            Stream.concat(Action.builtIn().stream().map(Action::verb), named.stream()).toList());
    Action action = named.contains(verb) ? Action.NAMED : Action.of(verb).orElseThrow();
    if (table.has("after")) {
      table.forbid("a fault with `after` happens once", "every");
    }
    for (String key : keys(Action.builtIn())) {
      if (!List.of(keys(List.of(action))).contains(key)) {
        table.forbid("means nothing to the action \"" + verb + "\"", key);
      }
    }
    String variant =
        table.has(action.variantKey)
            ? table.choice(action.variantKey, action.variants)
            : action.variants.get(0);
    return new Fault(
        table.time("at", Duration.ZERO, Duration.ZERO),
        new Effect(action, verb, variant, amount(table, action), glob(table), timeout(table)),
        target(table, action),
        share(table),
        table.optionalTime("for", Duration.ZERO),
        table.optionalTime("every", Duration.ofMillis(100)),
        table.has("until")
            ? table.choice("until", List.of(Plan.Until.values()), Spelling::word)
            : null,
        table.has("after")
            ? table.choice("after", List.of(Plan.After.values()), Spelling::word)
            : null);
  }

  private static String[] keys(List<Action> actions) {
    return Stream.of(
            Stream.of(
                "at", "action", "target", "share", "for", "every", "until", "after", "timeout"),
            actions.stream().flatMap(action -> Stream.of(action.variantKey, action.amountKey)),
            Stream.of(actions.contains(Action.CORRUPT) ? "file" : ""))
        .flatMap(keys -> keys)
        .filter(key -> !key.isEmpty())
        .toArray(String[]::new);
  }

  private static String target(PlanTable table, Action action) {
    if (action == Action.MOVE_CHUNK) {
      table.forbid("means nothing to the action \"move-chunk\"", "for", "until");
      String router = table.name("target", Servers.FIRST_ROUTER);
      if (!router.matches(Servers.ROUTER + "-\\d+")) {
        throw table.expected("target", "the one router that is told, such as \"router-1\"");
      }
      return router;
    }
    if (action != Action.FAILOVER
        || table.name("target", Fault.STORE_LEADER).equals(Fault.SHARD_LEADER)) {
      return table.require("target").name("target", "");
    }
    if (!List.of(Fault.STORE_LEADER, "store", "member", "commit")
        .contains(table.name("target", Fault.STORE_LEADER))) {
      throw table.expected("target", "\"store-leader\", which is whom a failover replaces");
    }
    return Fault.STORE_LEADER;
  }

  private static Duration amount(PlanTable table, Action action) {
    if (action == Action.CLOCK) {
      return table.offset(action.amountKey, action.defaultAmount);
    }
    Duration amount = table.time(action.amountKey, action.defaultAmount, Duration.ofMillis(1));
    if (action == Action.SLOW && amount.compareTo(MAX_DELAY) > 0) {
      throw table.expected(action.amountKey, "at most \"60s\"");
    }
    return amount;
  }

  private static @Nullable String glob(PlanTable table) {
    if (!table.has("file")) {
      return null;
    }
    String glob = table.text("file", "");
    try {
      FileSystems.getDefault().getPathMatcher("glob:" + glob);
      return glob;
    } catch (PatternSyntaxException e) {
      throw table.expected("file", "a pattern such as \"*.wal\" (" + e.getDescription() + ")");
    }
  }

  private static Share share(PlanTable table) {
    if (!table.has("share") || table.value("share").asString("").equalsIgnoreCase("all")) {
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
