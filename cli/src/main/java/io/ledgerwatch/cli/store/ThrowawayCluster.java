package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.LocalCluster.Member;
import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.fault.Equipment;
import io.ledgerwatch.cli.fault.Relays;
import io.ledgerwatch.cli.node.NetworkFault;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Disks;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.cli.process.ToolLogin;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster of a real store that lives as long as the run does. */
final class ThrowawayCluster implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThrowawayCluster.class);
  private static final long TEND_MILLIS = 500;
  private static final Node POOLER = new Node("pooler", Node.Role.MEMBER, "pooler", "pooler");
  private static final Node MANAGER =
      new Node(NetworkFault.MANAGER, Node.Role.MEMBER, NetworkFault.MANAGER, NetworkFault.MANAGER);

  private final Plan plan;
  private final LocalCluster cluster;
  private final Map<String, Member> byNode = new LinkedHashMap<>();

  /** By its folder, the command of each member in the release to which it can be upgraded. */
  private final Map<Path, List<String>> upgrades = new HashMap<>();

  private final StoreSettings settings;
  private final @Nullable Relays relays;
  private final ScheduledExecutorService operator =
      Executors.newSingleThreadScheduledExecutor(Threads.daemons("tend"));

  /** Lays the cluster out, and starts nothing. */
  ThrowawayCluster(Plan plan, StoreAdapter adapter, RunFolder folder, Ports ports) {
    this.plan = plan;
    cluster =
        adapter
            .localCluster()
            .orElseThrow(
                () ->
                    new UsageException(
                        "store.endpoints: is missing, and this adapter starts no cluster itself"));
    relays = needsRelays(plan) ? new Relays(folder, ports) : null;
    List<Integer> taken = new ArrayList<>();
    IntSupplier free =
        () -> {
          taken.add(ports.getAsInt());
          return taken.get(taken.size() - 1);
        };
    Map<Integer, Integer> fronts = new HashMap<>();
    Relays between = relays;
    IntUnaryOperator front =
        port -> between == null ? port : fronts.computeIfAbsent(port, between::front);
    Map<String, Member> byEndpoint = new LinkedHashMap<>();
    List<Member> followers = new ArrayList<>();
    for (Member laid :
        Adapters.asking(
            "store", () -> cluster.members(folder.data(), free, front, plan.store().settings()))) {
      String endpoint = sparesClients(plan) ? cluster.directEndpoint(laid) : laid.endpoint();
      Member member = new Member(endpoint, laid.dataDir(), laid.command(), laid.follower());
      if (member.follower()) {
        followers.add(member);
      } else {
        byEndpoint.put(endpoint, member);
      }
    }
    for (String binary : plan.store().upgradeTo().stream().toList()) {
      // The same layout once more, on the same ports, gives the new release's commands.
      StoreSettings newer = plan.store().settings().withOptions(Map.of("binary", binary));
      Adapters.asking(
              "store.upgrade_to",
              () ->
                  adapter
                      .localCluster()
                      .orElseThrow()
                      .members(folder.data(), taken.iterator()::next, front, newer))
          .forEach(member -> upgrades.put(member.dataDir(), member.command()));
    }
    ShardLayout layout = cluster.layout();
    List<String> endpoints = new ArrayList<>(byEndpoint.keySet());
    endpoints.removeAll(layout.config());
    layout.shards().forEach(shard -> endpoints.removeAll(shard.members()));
    settings =
        plan.store()
            .settingsAt(List.copyOf(endpoints))
            .withOptions(cluster.loginOptions())
            .with(layout);
    Servers.of(settings)
        .all()
        .forEach(
            server ->
                byNode.put(
                    server.node().name(),
                    Objects.requireNonNull(byEndpoint.get(server.endpoint()))));
    followers.forEach(member -> byNode.put(Topology.FOLLOWER, member));
    if (byNode.values().stream()
        .anyMatch(one -> one.command().equals(upgrades.get(one.dataDir())))) {
      throw new UsageException(
          "store.upgrade_to: would start the members just as they start at first");
    }
    requirePossibleFaults();
  }

  StoreSettings settings() {
    return settings;
  }

  /** The settings of the cluster's own follower, if it has one. */
  Optional<StoreSettings> follower() {
    return Optional.ofNullable(byNode.get(Topology.FOLLOWER))
        .map(
            member ->
                plan.store()
                    .settingsAt(List.of(member.endpoint()))
                    .withOptions(settings.options())
                    .withIngredients(
                        plan.store().ingredients().ofTheOwnFollower(plan.store().kind())));
  }

  Optional<Path> program(Node node) {
    return Optional.ofNullable(byNode.get(node.name()))
        .map(member -> Path.of(member.command().get(0)));
  }

  /** Starts the members, and waits until they have formed the cluster or one has given up. */
  void start(RunFolder folder, Equipment equipment, Supervisor supervisor) throws IOException {
    List<String> environment =
        MemberEnvironment.clearing(plan.store().kind(), System.getenv().keySet());
    KnownSecrets.ofProcess().watch(settings);
    ToolLogin.write(folder, Adapters.asking("store", cluster::makeKeys));
    List<String> confinement = cluster.confinement();
    List<Path> reached =
        new ArrayList<>(
            List.of(folder.data(), Path.of(byNode.values().iterator().next().command().get(0))));
    plan.store().upgradeTo().map(Path::of).ifPresent(reached::add);
    for (Path needed : reached) {
      Adapters.telling("store", () -> Confinement.requireReach(confinement, needed));
    }
    // A disk of its own takes a member a while to make.
    List<NodeProcess> processes =
        new ArrayList<>(
            Pool.askEach(
                    List.copyOf(byNode.keySet()), node -> fit(folder, equipment, node, environment))
                .values());
    cluster.manager().ifPresent(own -> processes.add(beside(folder, MANAGER, own, environment)));
    cluster.pooler().ifPresent(own -> processes.add(beside(folder, POOLER, own, environment)));
    supervisor.start(processes);
    CompletableFuture<Void> formed =
        CompletableFuture.runAsync(() -> cluster.initialize(settings), operator);
    Shell.await(
        () -> formed.isDone() || processes.stream().anyMatch(each -> each.crash().isPresent()),
        System.nanoTime() + TimeUnit.HOURS.toNanos(1));
    for (NodeProcess process : processes) {
      if (process.crash().isPresent()) {
        throw new UsageException(
            "store: %s did not start.%s"
                .formatted(process.node().name(), StoreCrashes.logEnd(process)));
      }
    }
    Adapters.telling("store", () -> rethrow(formed, processes.get(0)));
    // Setting the cluster up is not under test, so no loss of power may undo it.
    for (String node : byNode.keySet()) {
      Disks.sync(folder, node);
    }
    var unused =
        operator.scheduleWithFixedDelay(
            this::tend, TEND_MILLIS, TEND_MILLIS, TimeUnit.MILLISECONDS);
  }

  private Member upgraded(Member member) {
    List<String> command = Objects.requireNonNull(upgrades.get(member.dataDir()));
    return new Member(member.endpoint(), member.dataDir(), command, member.follower());
  }

  private NodeProcess fit(
      RunFolder folder, Equipment equipment, String name, List<String> environment) {
    Member member = Objects.requireNonNull(byNode.get(name));
    NodeProcess.Program program =
        new NodeProcess.Program(
                member.command(),
                () -> cluster.rejoin(settings, member),
                () -> cluster.rejoin(settings, upgraded(member)),
                cluster.orderlyStopSignal())
            .through(cluster.confinement())
            .through(environment);
    Node node = equipment.topology().target(name).get(0);
    try {
      return equipment.fit(folder, node, member.endpoint(), member.dataDir(), program);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static NodeProcess beside(
      RunFolder folder, Node node, Member server, List<String> environment) {
    NodeProcess.Program program = NodeProcess.Program.always(server.command()).through(environment);
    return new NodeProcess(folder, node, server.endpoint(), server.dataDir(), program);
  }

  Optional<String> ailment() {
    return cluster.ailment();
  }

  void failover(StoreSettings members) {
    cluster.failover(members);
  }

  void stopTending() {
    operator.shutdownNow();
  }

  @Override
  public void close() throws IOException {
    stopTending();
    cluster.disconnect();
    if (relays != null) {
      relays.close();
    }
  }

  /**
   * A refused run leaves no logs, so the message has the end of one, unless it blames a key of the
   * plan.
   */
  private static void rethrow(CompletableFuture<Void> formed, NodeProcess first) {
    try {
      formed.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IllegalArgumentException refusal
          && !String.valueOf(refusal.getMessage()).startsWith("store.")) {
        throw new IllegalArgumentException(
            refusal.getMessage() + StoreCrashes.logEnd(first), refusal);
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Faults keep members down, so a failure here is usual, and the next call tries again. */
  private void tend() {
    try {
      cluster.tend(settings);
    } catch (RuntimeException e) {
      LOG.debug("The cluster could not be tended", e);
    }
  }

  private void requirePossibleFaults() {
    for (int i = 0; i < plan.faults().size(); i++) {
      Plan.Fault fault = plan.faults().get(i);
      Optional<String> why = cluster.refusal(fault.effect().verb());
      if (why.isPresent() && mayStrikeMember(fault)) {
        throw new UsageException(
            "faults[%d].action: \"%s\" cannot strike this cluster: %s"
                .formatted(i, fault.effect().verb(), why.get()));
      }
    }
  }

  private static boolean needsRelays(Plan plan) {
    return plan.faults().stream()
        .anyMatch(each -> each.effect().onNetwork() && mayStrikeMember(each));
  }

  private static boolean sparesClients(Plan plan) {
    return plan.faults().stream()
        .map(Plan.Fault::effect)
        .allMatch(effect -> !effect.onNetwork() || effect.action() == Action.ISOLATE);
  }

  /** The members are not known yet, so this goes by the names of targets. */
  private static boolean mayStrikeMember(Plan.Fault fault) {
    return Servers.needsShards(fault.target())
        || fault.target().matches("store(-leader|-standby)?|(member|follower)(-\\d+)?");
  }
}
