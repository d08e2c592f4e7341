package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.cli.plan.Node.Role;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes of a run, in an order that follows from the plan alone. */
public record Topology(List<Node> nodes) {
  /** The node that follows a real store's change stream. */
  public static final String FOLLOWER = "follower-1";

  public static Topology of(Plan plan) {
    List<Node> nodes = new ArrayList<>();
    Plan.Harness harness = plan.harness();
    nodes.addAll(numbered(Role.AUDITOR, harness.auditors(), i -> "auditor" + i / 3));
    nodes.addAll(numbered(Role.LOG, harness.logGroups() * 3, i -> "log" + i / 3));
    nodes.addAll(numbered(Role.WORKER, harness.workerNodes(), i -> "worker" + i / 3));
    nodes.addAll(plan.store().traits().nodes(plan, plan.store().endpoints().size()));
    nodes.addAll(numbered(Role.READER, readers(plan.followers()).size(), i -> "reader"));
    return new Topology(List.copyOf(nodes));
  }

  /** The followers that are logs, by the names of the nodes that read them. */
  public static Map<String, Follower> readers(List<Follower> followers) {
    Map<String, Follower> logs = new LinkedHashMap<>();
    followers.stream()
        .filter(follower -> follower.kind().equals(Follower.LOG_KIND))
        .forEach(log -> logs.put(Role.READER.label() + "-" + (logs.size() + 1), log));
    return logs;
  }

  /**
   * Each worker has a stream, up to a limit from which they share them. A stream costs every log
   * node and the leader some work several times a second, however idle it is. And more would carry
   * no more load: at 64 slots each, these hold more transfers than their nodes may have in flight.
   */
  static int streams(Plan plan) {
    return Math.min(plan.load().workers(), Math.max(2048, 128 * plan.harness().workerNodes()));
  }

  /** All that harness nodes are told of the plan. */
  public RunSpec spec(Plan plan) {
    List<String> logs = names(Role.LOG);
    RunSpec spec =
        new RunSpec(
                plan.bank(),
                streams(plan),
                plan.load().rate(),
                Footprint.likelyRate(plan),
                plan.duration(),
                plan.harness().auditDelay(),
                plan.harness().keepLog(),
                plan.pass().minLoad(),
                plan.pass().maxPause(),
                plan.fleet() == null ? RunSpec.ONE_MACHINE_START_UP : RunSpec.FLEET_START_UP,
                names(Role.WORKER),
                IntStream.range(0, logs.size() / 3)
                    .mapToObj(i -> logs.subList(3 * i, 3 * i + 3))
                    .toList(),
                names(Role.AUDITOR))
            .checking(plan.checks())
            .writing(plan.store().style().writesDifferences() || isSpelled(plan));
    Role holder = Roster.of(spec).isLarge() ? Role.AUDITOR : Role.LOG;
    Node first = nodes.stream().filter(node -> node.role() == holder).findFirst().orElseThrow();
    return spec.holding(Footprint.of(plan, first).maxHeapBytes());
  }

  /** A spelling may add the difference, whatever the plan's style. */
  private static boolean isSpelled(Plan plan) {
    return plan.store().ingredients().use().stream()
        .anyMatch(one -> one.kind() == Ingredient.Kind.SPELLING);
  }

  public Topology without(Role role) {
    return new Topology(nodes.stream().filter(node -> node.role() != role).toList());
  }

  /** With a throwaway cluster's own follower in place of the one that Ledgerwatch feeds. */
  public Topology withStoresFollower() {
    Node follower = new Node(FOLLOWER, Role.MEMBER, Follower.DEFAULT_NAME, "follower");
    return new Topology(
        Stream.concat(without(Role.FOLLOWER).nodes.stream(), Stream.of(follower)).toList());
  }

  /** With these as the processes of its real store. */
  public Topology with(Servers servers) {
    return new Topology(
        Stream.concat(
                without(Role.MEMBER).nodes.stream(),
                servers.all().stream().map(Servers.Server::node))
            .toList());
  }

  /** The targets that stand for each shard of a real store. */
  public List<String> shards() {
    return target(Role.MEMBER.label()).stream()
        .map(Node::label)
        .filter(Servers::isShard)
        .distinct()
        .toList();
  }

  public List<String> names(Role role) {
    return nodes.stream().filter(node -> node.role() == role).map(Node::name).toList();
  }

  /** The nodes from which a fault with this target draws. */
  public List<Node> target(String target) {
    return nodes.stream().filter(node -> node.answersTo(target)).toList();
  }

  /** The nodes that hold the same data as this one, in order, and with it. */
  public List<Node> groupOf(Node member) {
    return nodes.stream().filter(node -> node.group().equals(member.group())).toList();
  }

  /** The nodes that a fault with this target may ever hit. */
  public List<Node> candidates(String target) {
    return switch (target) {
      case Plan.Fault.LEADER -> target(Role.AUDITOR.label());
      case Plan.Fault.STORE_LEADER, Plan.Fault.STORE_STANDBY ->
          Stream.of(Role.COMMIT, Role.MEMBER)
              .flatMap(r -> target(r.label()).stream())
              .filter(Node::mayLeadStore)
              .toList();
      case Plan.Fault.SHARD_LEADER -> shards().isEmpty() ? List.of() : target(Role.MEMBER.label());
      default -> target(target);
    };
  }

  /** Why a fault cannot be applied to these nodes, if it cannot. */
  public Optional<String> objection(Plan.Fault fault, Plan plan) {
    List<Node> hit = candidates(fault.target());
    if (Servers.needsShards(fault.target()) && shards().isEmpty()) {
      // Only a connection shows what is behind the endpoints of a cluster that the user runs.
      return plan.store().endpoints().isEmpty()
          ? Optional.of(fault.lacksShards())
          : missingCommand(fault, plan.store());
    }
    if (fault.target().startsWith(Servers.ROUTER) && fault.until() == Plan.Until.LEADER_CHANGED) {
      return Optional.of("routers have no leader, so \"leader-changed\" would never come");
    }
    if (fault.effect().action() == Action.MOVE_CHUNK && shards().size() == 1) {
      return Optional.of("a cluster of one shard has nowhere to move a chunk");
    }
    if (hit.isEmpty()) {
      Set<String> valid =
          new LinkedHashSet<>(
              List.of(
                  "harness",
                  "store",
                  Plan.Fault.LEADER,
                  Plan.Fault.STORE_LEADER,
                  Plan.Fault.STORE_STANDBY));
      nodes.forEach(node -> valid.addAll(List.of(node.role().label(), node.label())));
      nodes.forEach(node -> valid.add(node.name()));
      return Optional.of(
          "\"" + fault.target() + "\" is not in this run; " + Spelling.hint(fault.target(), valid));
    }
    if (fault.target().equals(Plan.Fault.STORE_STANDBY) && hit.size() == 1) {
      return Optional.of("a cluster of one member has no standby");
    }
    if (fault.effect().action() == Action.ISOLATE && !hit.stream().allMatch(Node::inCluster)) {
      return Optional.of(
          "\"isolate\" is for the store's members; use \"partition\" for other nodes");
    }
    if (fault.effect().isPartial()
        && hit.stream().anyMatch(node -> fault.effect().cutsOff(node, groupOf(node)).isEmpty())) {
      return Optional.of(
          "a bridge needs three members, and a ring needs four; a throwaway etcd or MongoDB has five with store.options.members = 5");
    }
    Plan.Store store = plan.store();
    if (fault.effect().action() == Action.UPGRADE
        && (store.upgradeTo().isEmpty()
            || !hit.stream().allMatch(node -> node.role() == Role.MEMBER))) {
      return Optional.of(
          "\"upgrade\" is for the members of a throwaway cluster, and needs store.upgrade_to");
    }
    if (fault.effect().action() == Action.NAMED
        && store.isBuiltIn(fault.effect().command())
        && !hit.stream().allMatch(node -> node.role() == Role.MEMBER)) {
      return Optional.of("\"%s\" is for the store's members".formatted(fault.effect().verb()));
    }
    if (plan.fleet() != null && store.endpoints().isEmpty() && fault.followsStoreLeader()) {
      return Optional.of("the hosts of a fleet would each find another leader; name a commit node");
    }
    if (store.endpoints().isEmpty() || hit.stream().noneMatch(node -> node.role() == Role.MEMBER)) {
      return Optional.empty();
    }
    return missingCommand(fault, store);
  }

  private static Optional<String> missingCommand(Plan.Fault fault, Plan.Store store) {
    Effect effect = fault.effect();
    if (effect.action() == Action.MOVE_CHUNK) {
      return Optional.empty();
    }
    // A kill that lasts until the cluster is ready leaves the restart to a supervisor.
    boolean held =
        fault.until() != null && !(fault.until() == Plan.Until.READY && effect.action().kills());
    if ((fault.lasts() != null || held)
        && effect.verb().equals(Action.ISOLATE.verb())
        && store.commands().containsKey(effect.verb())
        && !store.commands().containsKey(effect.undoCommand())) {
      return Optional.of("nothing would end it: it needs store.commands." + Effect.HEAL);
    }
    boolean needsUndo =
        (fault.lasts() != null || held)
            && effect.action() != Action.NAMED
            && effect.action() != Action.FAILOVER;
    return Stream.of(effect.command(), needsUndo ? effect.undoCommand() : effect.command())
        .filter(verb -> !store.commands().containsKey(verb))
        .findFirst()
        .map(
            verb ->
                "a fault on a cluster that you run needs store.commands."
                    + verb
                    + withoutABuiltIn(verb, store));
  }

  private static String withoutABuiltIn(String command, Plan.Store store) {
    return Via.STEPS.stream()
        .filter(step -> step.command().equals(command))
        .findFirst()
        .map(
            step ->
                store
                    .via()
                    .flatMap(via -> via.lack(step))
                    .map(why -> "; " + why)
                    .orElse(", or store.commands.via"))
        .orElse("");
  }

  static List<Node> numbered(Role role, int count, IntFunction<String> group) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Node(role.label() + "-" + (i + 1), role, role.label(), group.apply(i)))
        .toList();
  }
}
