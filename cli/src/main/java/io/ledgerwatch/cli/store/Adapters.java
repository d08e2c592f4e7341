package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.UsageException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds a plan's adapters, and turns their refusals into messages for the user. */
public final class Adapters {
  private Adapters() {}

  public static StoreAdapter of(Plan.Store store) {
    return asking("store", () -> loader(store).adapter(store.kind(), store.settings()));
  }

  public static StoreAdapter of(Plan.Store store, Follower follower) {
    return asking(
        subject(follower), () -> loader(store).adapter(follower.kind(), follower.settings()));
  }

  /** Whether its adapter can be asked nothing without starting a program of the user's. */
  public static boolean startsAProgram(Plan.Store store) {
    return asking("store", () -> of(store).startsAProgram(store.settings()));
  }

  /** Refuses a plan for all that its adapters can tell without a connection. */
  public static void validate(Plan plan, boolean mayStartPrograms) {
    Plan.Store store = plan.store();
    StoreAdapter adapter = of(store);
    telling("store", () -> checkStyle(store, adapter));
    if (!plan.checks().isEmpty() && !adapter.takesChecks()) {
      throw new UsageException("checks: the store \"" + store.kind() + "\" cannot run queries");
    }
    checkHolds(plan, adapter);
    telling("store", () -> validate(adapter, store.settings(), plan.needs(), mayStartPrograms));
    IngredientChecks ingredients = new IngredientChecks();
    ingredients.validate(plan);
    if (store.throwaway()) {
      ingredients.requireRelease(store);
    }
    // Ledgerwatch writes nothing to a follower, so no quota of its can be too small for the run.
    StoreAdapter.Needs nothing = new StoreAdapter.Needs(2, 1, Duration.ZERO, Duration.ZERO);
    for (Follower follower : plan.followers()) {
      StoreSettings settings = follower.settings();
      telling(
          subject(follower),
          () -> validate(of(store, follower), settings, nothing, mayStartPrograms));
    }
  }

  private static void validate(
      StoreAdapter adapter,
      StoreSettings settings,
      StoreAdapter.Needs needs,
      boolean mayStartPrograms) {
    if (mayStartPrograms || !adapter.startsAProgram(settings)) {
      adapter.validate(settings, needs);
    }
  }

  public static String subject(Follower follower) {
    return "the follower \"" + follower.name() + "\"";
  }

  /** An adapter refuses a plan with an illegal argument. */
  public static <T> T asking(String subject, Supplier<T> question) {
    try {
      return question.get();
    } catch (IllegalArgumentException refusal) {
      throw new UsageException(subject + ": " + refusal.getMessage(), refusal);
    }
  }

  static void telling(String subject, Runnable order) {
    asking(
        subject,
        () -> {
          order.run();
          return subject;
        });
  }

  private static void checkHolds(Plan plan, StoreAdapter adapter) {
    String store = "the store \"" + plan.store().kind() + "\"";
    String noHolds = "load.holds: the adapter of %s does not take rows that come and go";
    if (plan.needs().holds() && !adapter.takesHolds()) {
      throw new UsageException(noHolds.formatted(store));
    }
    if (plan.bank().terms().custom() && plan.needs().legs() > 2 && !adapter.takesHolds()) {
      throw new UsageException("load.legs: the adapter of %s calls only transfer".formatted(store));
    }
    for (Follower follower : plan.followers()) {
      if (plan.needs().holds() && !of(plan.store(), follower).takesHolds()) {
        throw new UsageException(noHolds.formatted(subject(follower)));
      }
    }
    if (plan.needs().reads() && !adapter.takesReads()) {
      throw new UsageException(
          "load.shared_limits: %s has no serializable transactions whose order Ledgerwatch can read"
              .formatted(store));
    }
  }

  private static void checkStyle(Plan.Store store, StoreAdapter adapter) {
    // An adapter may have said "all styles" before there were payments.
    List<Style> styles =
        Stream.of(Style.values())
            .filter(
                one ->
                    one == Style.CUSTOM ? adapter.takesPayments() : adapter.styles().contains(one))
            .toList();
    if (!styles.contains(store.style())) {
      throw new UsageException(
          "load.style: the store \"%s\" cannot write transfers in the style \"%s\"; it has: %s"
              .formatted(
                  store.kind(),
                  store.style().label(),
                  styles.stream().map(Style::label).collect(Collectors.joining(", "))));
    }
  }

  static void checkFaults(Plan plan, StoreAdapter adapter) {
    for (int i = 0; i < plan.faults().size(); i++) {
      Plan.Fault fault = plan.faults().get(i);
      if (Servers.needsShards(fault.target()) && adapter.sharding().isEmpty()) {
        throw new UsageException("faults[%d].target: %s".formatted(i, fault.lacksShards()));
      }
      if (fault.needsStoreLeader() && inherits(adapter, StoreAdapter.class, "leader")) {
        throw new UsageException(
            "faults[%d].%s: needs an adapter that can tell who leads (StoreAdapter.leader)"
                .formatted(i, fault.followsStoreLeader() ? "target" : "until"));
      }
      if (fault.effect().action() == Action.FAILOVER
          && plan.store().endpoints().isEmpty()
          && adapter
              .localCluster()
              .filter(c -> inherits(c, LocalCluster.class, "failover"))
              .isPresent()) {
        throw new UsageException(
            "faults[%d].action: \"failover\" needs an adapter that can order one (LocalCluster.failover)"
                .formatted(i));
      }
    }
  }

  /** Whether an adapter has left an optional method as the interface has it. */
  static boolean inherits(Object adapter, Class<?> type, String method) {
    return Arrays.stream(adapter.getClass().getMethods())
        .anyMatch(each -> each.getName().equals(method) && each.getDeclaringClass() == type);
  }

  private static AdapterLoader loader(Plan.Store store) {
    return new AdapterLoader(store.jars().stream().map(Path::of).toList());
  }
}
