package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.hosted.HostedAdapter;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.hosted.Switch;
import io.ledgerwatch.report.Objectives;
import io.ledgerwatch.wire.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A checked plan with every default filled in. {@link PlanFile} makes it.
 *
 * @param fleet null for a run on this machine alone
 */
public record Plan(
    long seed,
    Duration duration,
    Bank bank,
    Load load,
    Harness harness,
    Pass pass,
    Objectives objectives,
    Store store,
    List<Follower> followers,
    List<CheckQuery> checks,
    @Nullable Fleet fleet,
    List<PlannedBug> bugs,
    List<Fault> faults,
    Hooks hooks,
    Drawing campaign) {

  public Plan onOneMachine() {
    return new Plan(
        seed,
        duration,
        bank,
        load,
        harness,
        pass,
        objectives,
        store,
        followers,
        checks,
        null,
        bugs,
        faults,
        hooks,
        campaign);
  }

  /** One of {@link Effect#QUESTIONS}, unless the plan has an action of its own by that name. */
  public Optional<String> question(String name) {
    return Optional.ofNullable(store.commands.get(name))
        .filter(script -> faults.stream().noneMatch(fault -> fault.effect.verb().equals(name)));
  }

  /** The most time that any command of a fault gets. */
  public Duration longestCommand() {
    return faults.stream()
        .map(fault -> fault.effect.undoTimeout())
        .max(Comparator.naturalOrder())
        .orElse(Effect.TIMEOUT);
  }

  /** What the run asks of its store. */
  public StoreAdapter.Needs needs() {
    Mix mix = bank.terms().mix();
    return new StoreAdapter.Needs(
        bank.size(),
        load.rate(),
        duration,
        harness.auditDelay().plus(pass.maxPause()),
        harness.workerNodes(),
        harness.auditors(),
        bank.terms().fee() > 0,
        mix.legs(),
        mix.currencies(),
        mix.holds() > 0,
        mix.sharedLimits());
  }

  public HostedAdapter.Size size() {
    return new HostedAdapter.Size(
        seed,
        bank.accounts(),
        Topology.streams(this),
        store.shards,
        store.gateways,
        store.commitGroups,
        store.history,
        store.historyBudgetBytes);
  }

  /** The effective plan, under the keys of a plan file. */
  public JsonNode toTree() {
    return PlanTree.of(this);
  }

  /** The effective plan as a plan file, which reads back as the same plan. */
  public String toToml() {
    return toToml(toTree());
  }

  public static String toToml(JsonNode tree) {
    return PlanFile.TOML.writeValueAsString(tree);
  }

  /**
   * The workers.
   *
   * @param rate committed transfers a second, or 0 for as many as possible
   */
  public record Load(int workers, long rate) {}

  /** The size and settings of the harness. */
  public record Harness(
      int workerNodes, int logGroups, int auditors, boolean keepLog, Duration auditDelay) {}

  /** What a pass requires. */
  public record Pass(double minLoad, long minTransfers, Duration maxPause) {}

  /**
   * The store under test.
   *
   * @param historyBudgetBytes of each storage node of a hosted store
   * @param jars absolute paths
   * @param serverSettings of a throwaway cluster
   * @param style how transfers are written
   * @param commands shell commands that apply and end faults, by {@link Effect#command}
   */
  public record Store(
      String kind,
      int shards,
      int gateways,
      int commitGroups,
      boolean history,
      long historyBudgetBytes,
      List<String> endpoints,
      String prefix,
      List<String> jars,
      Map<String, String> options,
      Map<String, String> serverSettings,
      Style style,
      Map<String, String> commands,
      Optional<Via> via,
      Optional<String> upgradeTo,
      Ingredients ingredients) {
    public static final String DEFAULT_KIND = "reference";

    public StoreKind traits() {
      return StoreKind.named(kind);
    }

    /** Whether the command of this name is one of Ledgerwatch's own, and not the team's. */
    public boolean isBuiltIn(String command) {
      return via.filter(builtIn -> builtIn.provides(command)).isPresent();
    }

    public Optional<String> missingJar() {
      return jars.stream().filter(jar -> !Files.isRegularFile(Path.of(jar))).findFirst();
    }

    /** Whether its tables, and the code behind them, are a team's own. */
    public boolean hasSetup() {
      return options.containsKey("setup");
    }

    /** Whether the run starts a throwaway cluster for it. */
    public boolean throwaway() {
      return traits().hasEndpoints() && endpoints.isEmpty();
    }

    /** What the adapter is told. A throwaway cluster has no endpoints until it is laid out. */
    public StoreSettings settings() {
      return settingsAt(endpoints);
    }

    /** The same, for these members. */
    public StoreSettings settingsAt(List<String> members) {
      return new StoreSettings(members, prefix, endpoints.isEmpty(), options, serverSettings, style)
          .withIngredients(ingredients.withStatements(kind));
    }
  }

  /**
   * The machines of a run, taken to be alike.
   *
   * @param cores of each host
   * @param memoryBytes of each host
   */
  public record Fleet(
      List<String> hosts, int basePort, int cores, long memoryBytes, @Nullable Tls tls) {}

  /**
   * A bug or a control of a hosted store.
   *
   * @param at in time of load
   * @param copy null if it strikes every copy
   * @param lasts how long a strike lasts, or null for the bug's own default
   * @param shard 0 leaves it to the seed
   */
  public record PlannedBug(
      Switch bug,
      Duration at,
      int count,
      @Nullable String copy,
      @Nullable Duration lasts,
      int shard) {
    public HostedStore.Order order(int id) {
      return new HostedStore.Order(id, bug.label(), count, copy, lasts, shard);
    }
  }

  /**
   * Shell commands to run at moments of a run.
   *
   * @param onViolation null if there is none
   */
  public record Hooks(@Nullable String onViolation) {}

  /**
   * What a campaign draws.
   *
   * @param lasts the least and the greatest length of a fault, or empty for each move's own
   * @param actions the plan's own, that are drawn too
   * @param timeout of each drawn fault's command
   */
  public record Drawing(List<Duration> lasts, List<String> actions, Duration timeout) {}

  /** What ends a fault before its time has run out. */
  public enum Until {
    LEADER_CHANGED,
    READY
  }

  /** The moment from which a fault's {@code at} counts, in place of the start of load. */
  public enum After {
    /** The earlier faults are over, and the cluster is well. */
    READY,
    /** The fault before it in the plan has struck. */
    PREVIOUS
  }

  /**
   * A fault to inject.
   *
   * @param at in wall time since load first started
   * @param lasts the plan's {@code for}, if it has one
   * @param every null if it happens once
   * @param until with one, {@code lasts} is the longest wait for it
   */
  public record Fault(
      Duration at,
      Effect effect,
      String target,
      Share share,
      @Nullable Duration lasts,
      @Nullable Duration every,
      @Nullable Until until,
      @Nullable After after) {
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

    /** The target that stands for the lead auditor of the moment. */
    public static final String LEADER = "leader";

    /** The target that stands for the member that takes writes at that moment. */
    public static final String STORE_LEADER = "store-leader";

    /** The same, of one shard that is drawn. On a sharded store the other two also draw one. */
    public static final String SHARD_LEADER = "shard-leader";

    /** The target that stands for the other members. */
    public static final String STORE_STANDBY = "store-standby";

    /** Whether its nodes depend on who leads the store. */
    public boolean followsStoreLeader() {
      return List.of(STORE_LEADER, SHARD_LEADER, STORE_STANDBY).contains(target);
    }

    /** Why it cannot strike a store that is not sharded. */
    public String lacksShards() {
      return "\"%s\" is for a sharded store, and this is none"
          .formatted(effect.action() == Action.MOVE_CHUNK ? effect.verb() : target);
    }

    /** Whether it cannot strike before the store's leader is known. */
    public boolean needsStoreLeader() {
      return followsStoreLeader() || until == Until.LEADER_CHANGED;
    }

    /** Whether the store has a say in when it begins or ends. */
    public boolean waitsForStore() {
      return until != null || after != null;
    }

    /** How long until it is undone, at the most; null for never. */
    public @Nullable Duration length() {
      if (effect.action().isOrder() && until == null) {
        return Duration.ZERO;
      }
      if (lasts == null && until != null) {
        return LONGEST_WAIT;
      }
      return lasts == null && effect.action().showsOnRestart() ? Duration.ofSeconds(1) : lasts;
    }
  }

  /** A fraction of a target's nodes. */
  public record Share(long parts, long whole) {
    public static final Share ALL = new Share(1, 1);

    /** Rounded down, but at least one. */
    public int of(int nodes) {
      return (int) Math.max(1, nodes * parts / whole);
    }
  }
}
