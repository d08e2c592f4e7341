package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.fault.Equipment;
import io.ledgerwatch.cli.fault.MemberProbe;
import io.ledgerwatch.cli.fault.StoreControl;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.RunMark;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.wire.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store that is a program of its own: the user's own cluster, or a throwaway one that the run
 * starts.
 */
public final class ExternalStore implements RunStore, MemberProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ExternalStore.class);
  private static final Duration TO_ANSWER = Duration.ofSeconds(2);

  private static final int QUESTIONS_FOR_A_BALANCER = 4;

  private final Plan plan;
  private final StoreAdapter adapter;
  private final @Nullable ThrowawayCluster throwaway;
  private volatile StoreSettings settings;

  private final MemberRecord roster = new MemberRecord();

  /** Every shard that the routers have listed since the start, in the order of their coming. */
  private volatile ShardLayout seenShards = ShardLayout.NONE;

  /** Opened for the first fault whose effect has to be seen. */
  private @Nullable Store watched;

  /** Lays a throwaway cluster out, and starts nothing. */
  ExternalStore(Plan plan, RunFolder folder, Ports ports) {
    this.plan = plan;
    adapter = Adapters.of(plan.store());
    Adapters.checkFaults(plan, adapter);
    throwaway =
        plan.store().endpoints().isEmpty()
            ? new ThrowawayCluster(plan, adapter, folder, ports)
            : null;
    StoreSettings planned = throwaway == null ? plan.store().settings() : throwaway.settings();
    settings =
        plan.followers().isEmpty()
            ? planned
            : Adapters.asking("store", () -> adapter.withFollowers(planned));
    if (follower().isPresent()
        && plan.followers().stream().anyMatch(each -> each.name().equals(Follower.DEFAULT_NAME))) {
      throw new UsageException(
          "followers: the throwaway cluster has a copy named \"follower\"; choose another name");
    }
  }

  /** Asks a cluster that the user runs, if its adapter knows of shards. */
  public static boolean isSharded(Plan plan) {
    if (!plan.store().traits().hasEndpoints() || Adapters.of(plan.store()).sharding().isEmpty()) {
      return false;
    }
    try (Ports ports = new Ports();
        ExternalStore store =
            new ExternalStore(plan, new RunFolder(Path.of("runs", "check")), ports)) {
      return store.layout().sharded();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ShardLayout layout() {
    return adapter
        .sharding()
        .filter(any -> throwaway == null)
        .map(sharding -> Adapters.asking("store", () -> sharding.layout(settings)))
        .orElse(settings.layout());
  }

  /** Removes a run's rows from a cluster that the user runs. */
  public static void remove(Plan.Store store) {
    Adapters.telling("store", () -> Adapters.of(store).remove(store.settings()));
  }

  /** The {@link RunMark} on a cluster that the user runs, unless its run has ended. */
  public static Optional<String> standingMark(Plan.Store store) {
    try (Store opened = Adapters.asking("store", () -> Adapters.of(store).open(store.settings()))) {
      return new RunMark(opened).standing();
    }
  }

  /** What a cluster that the user runs keeps of a run even after {@link #remove}. */
  public static List<String> remains(Plan.Store store) {
    return Adapters.asking("store", () -> Adapters.of(store).remains(store.settings()));
  }

  @Override
  public StoreAdapter adapter() {
    return adapter;
  }

  @Override
  public StoreSettings settings() {
    return settings;
  }

  @Override
  public Topology topology() {
    Topology topology = Topology.of(plan).with(Servers.of(settings));
    return follower().isEmpty() ? topology : topology.withStoresFollower();
  }

  @Override
  public Optional<Follower> follower() {
    return Optional.ofNullable(throwaway)
        .flatMap(ThrowawayCluster::follower)
        .map(own -> new Follower(Follower.DEFAULT_NAME, plan.store().kind(), own));
  }

  @Override
  public Optional<Path> program(Node member) {
    return Optional.ofNullable(throwaway).flatMap(cluster -> cluster.program(member));
  }

  /** Starts a throwaway cluster, and refuses endpoints that are not one cluster's members. */
  @Override
  public Started start(RunFolder folder, Equipment equipment, Supervisor supervisor)
      throws IOException {
    if (throwaway != null) {
      throwaway.start(folder, equipment, supervisor);
    } else {
      // A host that rejoins goes by what it found before, as the routers may be down.
      settings =
          settings.with(
              Files.exists(folder.wiring()) ? Wiring.read(folder).settings().layout() : layout());
    }
    Optional<String> objection =
        (throwaway == null ? findBalancer() : Optional.<String>empty()).or(this::identify);
    if (objection.isPresent()) {
      throw new UsageException("store.endpoints: " + objection.get());
    }
    try (Store store = Adapters.asking("store", () -> adapter.open(settings))) {
      return new Started(List.copyOf(store.copies()), store.changeStream().isPresent());
    }
  }

  @Override
  public Optional<String> changeOfShards() {
    return shardsNow()
        .flatMap(
            now ->
                settings.layout().changeTo(now.stream().map(ShardLayout.Shard::members).toList()));
  }

  /** Empty unless the store is sharded, and its routers answer. */
  private Optional<List<ShardLayout.Shard>> shardsNow() {
    try {
      return settings.layout().sharded() ? Optional.of(layout().shards()) : Optional.empty();
    } catch (UsageException unanswered) {
      LOG.debug("The routers do not list their shards", unanswered);
      return Optional.empty();
    }
  }

  @Override
  public StoreSettings withAddedShards() {
    return settings.with(settings.layout().withAdded(seenShards.shards()));
  }

  @Override
  public Optional<String> identify() {
    roster.hear(askMembers());
    shardsNow().ifPresent(this::hearAddedShards);
    return Identities.objection(members());
  }

  /** An added shard may never hold a row of the run, so nothing that it says refuses the run. */
  private void hearAddedShards(List<ShardLayout.Shard> now) {
    synchronized (this) {
      seenShards = seenShards.withAdded(now);
    }
    ShardLayout all = withAddedShards().layout();
    List<ShardLayout.Shard> added =
        all.shards().subList(settings.layout().shards().size(), all.shards().size());
    try {
      if (!added.isEmpty()) {
        roster.hear(adapter.members(settings.with(new ShardLayout(added, all.config()))));
      }
    } catch (IllegalArgumentException | StoreException e) {
      LOG.debug("The members of an added shard do not say who they are", e);
    }
  }

  @Override
  public List<MemberInfo> members() {
    return roster.members();
  }

  private List<MemberInfo> askMembers() {
    return Adapters.asking("store", () -> adapter.members(settings));
  }

  /** The questions are open at once, so that a balancer has cause to spread them. */
  private Optional<String> findBalancer() {
    return Identities.balancing(
        Pool.askEach(Collections.nCopies(QUESTIONS_FOR_A_BALANCER, this), ExternalStore::askMembers)
            .values()
            .stream()
            .flatMap(List::stream)
            .toList());
  }

  @Override
  public boolean needsClaim() {
    return true;
  }

  @Override
  public void prepareChecks() {
    for (CheckQuery check : plan.checks()) {
      Adapters.telling(
          "checks[%d], \"%s\"".formatted(plan.checks().indexOf(check), check.name()),
          () -> adapter.prepareCheck(settings, check));
    }
  }

  @Override
  public StoreControl control(Network network, Supervisor supervisor) {
    return this;
  }

  @Override
  public boolean release() {
    try {
      if (throwaway == null) {
        adapter.release(settings);
      }
      return true;
    } catch (IllegalArgumentException | StoreException e) {
      LOG.warn("The prefix is still held; `ledgerwatch clean PLAN` frees it: {}", e.getMessage());
      return false;
    }
  }

  @Override
  public Optional<String> leader() {
    return adapter.leader(settings).stream().mapToObj(Node::memberName).findFirst();
  }

  @Override
  public Optional<String> leader(String set) {
    return set.isEmpty()
        ? leader()
        : adapter.leader(settingsOf(set)).stream()
            .mapToObj(index -> Servers.of(settings).in(set).get(index).node().name())
            .findFirst();
  }

  @Override
  public List<String> sets() {
    return settings.layout().sharded()
        ? Stream.concat(topology().shards().stream(), Stream.of(Servers.CONFIG)).toList()
        : List.of("");
  }

  private StoreSettings settingsOf(String set) {
    return set.isEmpty()
        ? settings
        : settings.at(Servers.of(settings).in(set).stream().map(Servers.Server::endpoint).toList());
  }

  @Override
  public String moveChunk(long seed) {
    return adapter.sharding().orElseThrow().moveChunk(settings, seed);
  }

  @Override
  public Optional<String> ailment() {
    return sets().stream()
        .flatMap(set -> adapter.ailment(settingsOf(set)).stream())
        .findFirst()
        .or(() -> Optional.ofNullable(throwaway).flatMap(ThrowawayCluster::ailment));
  }

  @Override
  public void failover(String leader) {
    Objects.requireNonNull(throwaway, "a user's cluster fails over by a command")
        .failover(settingsOf(Servers.setOf(leader)));
  }

  /**
   * An adapter that gives no token need not have asked the member, so its position is asked too.
   */
  @Override
  public Optional<String> life(String member) {
    if (settings.layout().sharded()) {
      return adapter
          .sharding()
          .orElseThrow()
          .life(settings, Servers.of(settings).named(member).endpoint());
    }
    Store store = watched();
    if (store.copies().size() < settings.endpoints().size()) {
      // Gateways are one copy, which answers as long as any of them does.
      StoreSettings alone = settings.at(List.of(Servers.of(settings).named(member).endpoint()));
      return adapter.members(alone).stream().findFirst().map(answer -> "");
    }
    String copy = copyOf(member);
    return store
        .state(copy)
        .thenCompose(
            state ->
                state.life().isEmpty()
                    ? store.newest(copy).thenApply(position -> "")
                    : CompletableFuture.completedFuture(state.life()))
        .thenApply(Optional::of)
        .orTimeout(TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(silent -> Optional.empty())
        .join();
  }

  @Override
  public List<String> replicas() {
    int count = settings.endpoints().size();
    return settings.layout().sharded() || watched().copies().size() < count
        ? List.of()
        : IntStream.range(0, count).mapToObj(Node::memberName).toList();
  }

  @Override
  public Optional<Long> newest(String member) {
    return watched()
        .newest(copyOf(member))
        .thenApply(Optional::of)
        .orTimeout(TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(silent -> Optional.empty())
        .join();
  }

  private String copyOf(String member) {
    return watched().copies().get(replicas().indexOf(member));
  }

  /**
   * A service that fails over by starting another server on a copy of the disk shows nothing but a
   * restart. That counts only behind a lone endpoint, where no other member could show a failover.
   */
  @Override
  public Optional<String> serverBehind(String leader) {
    if (settings.layout().sharded()) {
      return Optional.empty();
    }
    try {
      Optional<String> server =
          adapter.leadingServer(
              settings.at(List.of(Servers.of(settings).named(leader).endpoint())));
      return hasOneEndpoint()
          ? server.flatMap(name -> life(leader).map(life -> name + " " + life))
          : server;
    } catch (IllegalArgumentException | StoreException e) {
      LOG.debug("The leader does not say who it is", e);
      return Optional.empty();
    }
  }

  @Override
  public boolean hasOneEndpoint() {
    return settings.endpoints().size() == 1 && !settings.layout().sharded();
  }

  /** The store may take no writes for as long as the plan allows a pause. */
  @Override
  public Duration failoverPatience() {
    return patience().plus(plan.pass().maxPause());
  }

  private synchronized Store watched() {
    watched = watched == null ? adapter.open(settings) : watched;
    return watched;
  }

  @Override
  public void stopTending() {
    if (throwaway != null) {
      throwaway.stopTending();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (watched != null) {
      watched.close();
    }
    if (throwaway != null) {
      throwaway.close();
    }
  }
}
