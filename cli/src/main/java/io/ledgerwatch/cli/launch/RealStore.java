package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.fault.Relays;
import io.ledgerwatch.cli.fault.SocketOwners;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Ports;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store behind an adapter: the user's own cluster, or a throwaway one that the run starts. */
public final class RealStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RealStore.class);
  private static final int MAX_LOOKUPS = 6;

  private final Plan plan;
  private final StoreAdapter adapter;
  private final @Nullable LocalCluster cluster;
  private final List<LocalCluster.Member> members;
  private final StoreSettings settings;
  private final ScheduledExecutorService tending =
      Executors.newSingleThreadScheduledExecutor(Threads.daemons("tend"));
  private @Nullable Relays relays;

  /** Lays a throwaway cluster out, and starts nothing. */
  RealStore(Plan plan, RunFolder folder, Ports ports) {
    this.plan = plan;
    Plan.Store store = plan.store();
    adapter = adapter(store);
    if (!store.endpoints().isEmpty()) {
      cluster = null;
      members = List.of();
      settings = store.settings();
      return;
    }
    LocalCluster local =
        adapter
            .localCluster()
            .orElseThrow(
                () ->
                    new UsageException(
                        "store.endpoints: is missing, and this adapter starts no cluster itself"));
    cluster = local;
    IntUnaryOperator front = cutsMembers(plan) ? openRelays(folder, ports) : port -> port;
    members = asking(() -> local.members(folder.data(), ports, front, store.settings()));
    settings = store.settingsAt(endpoints(false));
    if (followers().stream().map(Follower::name).distinct().count() < followers().size()) {
      throw new UsageException(
          "followers: the throwaway cluster has a copy named \"follower\"; choose another name");
    }
  }

  static StoreAdapter adapter(Plan.Store store) {
    return adapter(store, store.kind());
  }

  /** Refuses a plan for all that its adapters can tell without a connection. */
  static void validate(Plan plan) {
    Plan.Store store = plan.store();
    Set<Style> styles = store.reference() ? Set.of(Style.CONDITIONAL) : adapter(store).styles();
    if (!styles.contains(store.style())) {
      throw new UsageException(
          "load.style: the store \"%s\" cannot write transfers in the style \"%s\"; it has: %s"
              .formatted(
                  store.kind(),
                  store.style().label(),
                  styles.stream().sorted().map(Style::label).collect(Collectors.joining(", "))));
    }
    if (!store.reference()) {
      refusing("store", () -> adapter(store).validate(store.settings(), plan.needs()));
    }
    // Ledgerwatch writes nothing to a follower, so no quota of its can be too small for the run.
    StoreAdapter.Needs nothing = new StoreAdapter.Needs(2, 1, Duration.ZERO, Duration.ZERO);
    for (Follower follower : plan.followers()) {
      refusing(
          "the follower " + follower.name(),
          () -> loader(store).adapter(follower.kind()).validate(follower.settings(), nothing));
    }
  }

  private static StoreAdapter adapter(Plan.Store store, String kind) {
    return asking(() -> loader(store).adapter(kind));
  }

  private static AdapterLoader loader(Plan.Store store) {
    return new AdapterLoader(store.jars().stream().map(Path::of).toList());
  }

  Topology topology() {
    Topology topology = Topology.of(plan, settings.endpoints().size());
    return endpoints(true).isEmpty() ? topology : topology.withStoresFollower();
  }

  /** The throwaway cluster's own follower if it has one, and then the plan's. */
  List<Follower> followers() {
    StoreSettings own = plan.store().settingsAt(endpoints(true));
    return Stream.concat(
            Stream.of(new Follower(Follower.DEFAULT_NAME, plan.store().kind(), own))
                .filter(follower -> !own.endpoints().isEmpty()),
            plan.followers().stream())
        .toList();
  }

  private List<String> endpoints(boolean ofFollower) {
    return members.stream()
        .filter(member -> member.follower() == ofFollower)
        .map(LocalCluster.Member::endpoint)
        .toList();
  }

  /** Removes a run's rows from a cluster that the user runs. */
  public static void remove(Plan.Store store) {
    asking(
        () -> {
          adapter(store).remove(store.settings());
          return store;
        });
  }

  /** Commands that show a finding's rows, in a cluster that the user runs: it outlives the run. */
  static List<String> lookups(Plan.Store store, Finding finding) {
    if (store.endpoints().isEmpty()) {
      return List.of();
    }
    StoreAdapter adapter = adapter(store);
    long version = Objects.requireNonNullElse(finding.firstBadCommit(), finding.badAt());
    return finding.accounts().stream()
        .flatMap(
            wrong ->
                finding.copies().stream()
                    .flatMap(
                        copy ->
                            adapter
                                .lookup(store.settings(), copy, version, wrong.account())
                                .stream()))
        .limit(MAX_LOOKUPS)
        .map(words -> words.stream().map(RealStore::quoted).collect(Collectors.joining(" ")))
        .toList();
  }

  StoreSettings settings() {
    return settings;
  }

  /** Starts the members of a throwaway cluster, and waits until they have formed it. */
  void start(RunFolder folder, Supervisor supervisor) throws IOException {
    if (cluster != null) {
      List<NodeProcess> processes = new ArrayList<>();
      for (LocalCluster.Member member : members) {
        String name =
            member.follower()
                ? Topology.FOLLOWER
                : Node.memberName(settings.endpoints().indexOf(member.endpoint()));
        List<String> command =
            MemberEnvironment.cleared(
                plan.store().kind(), member.command(), System.getenv().keySet());
        processes.add(
            new NodeProcess(
                folder,
                topology().target(name).get(0),
                member.endpoint(),
                member.dataDir(),
                command));
      }
      supervisor.start(processes);
      cluster.initialize(settings);
      var unused = tending.scheduleWithFixedDelay(this::tend, 500, 500, TimeUnit.MILLISECONDS);
    }
  }

  /** Faults keep members down, so a failure here is usual, and the next call tries again. */
  private void tend() {
    try {
      Objects.requireNonNull(cluster).tend(settings);
    } catch (RuntimeException e) {
      LOG.debug("The cluster could not be tended", e);
    }
  }

  /** Comes before the members are stopped, which would otherwise look like a crash to mend. */
  void stopTending() {
    tending.shutdownNow();
  }

  Store open() {
    return asking(() -> adapter.open(settings));
  }

  /** Takes the prefix for this run, which empties it, and gives the adapter's warnings. */
  List<String> claim() {
    return asking(() -> adapter.claim(settings, plan.needs()));
  }

  /** Lets a later run have the prefix. A failure here has no bearing on this run's verdict. */
  void release() {
    try {
      if (cluster == null) {
        adapter.release(settings);
      }
    } catch (IllegalArgumentException | StoreException e) {
      LOG.warn("The prefix is still held; `ledgerwatch clean PLAN` frees it: {}", e.getMessage());
    }
  }

  @Override
  public void close() throws IOException {
    if (relays != null) {
      relays.close();
    }
  }

  private static boolean cutsMembers(Plan plan) {
    return plan.faults().stream()
        .anyMatch(
            fault ->
                fault.action() == Plan.Action.PARTITION
                    && (fault.target().equals("store")
                        || fault.target().startsWith(Node.Role.MEMBER.label())));
  }

  private IntUnaryOperator openRelays(RunFolder folder, Ports ports) {
    if (!SocketOwners.available()) {
      throw new UsageException(
          "faults: the members of a throwaway cluster can be partitioned only on Linux; use pause");
    }
    relays = new Relays(folder, ports);
    return relays::front;
  }

  private static String quoted(String word) {
    return word.matches("[\\w=:/.-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  private static void refusing(String subject, Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException refusal) {
      throw new UsageException(subject + ": " + refusal.getMessage(), refusal);
    }
  }

  /** An adapter refuses a plan with an illegal argument. */
  private static <T> T asking(Supplier<T> question) {
    try {
      return question.get();
    } catch (IllegalArgumentException refusal) {
      throw new UsageException("store: " + refusal.getMessage(), refusal);
    }
  }
}
