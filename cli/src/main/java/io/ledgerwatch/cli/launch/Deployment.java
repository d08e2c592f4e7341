package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.doctor.Doctor;
import io.ledgerwatch.cli.fault.Equipment;
import io.ledgerwatch.cli.fault.StoreControl;
import io.ledgerwatch.cli.fleet.Arrival;
import io.ledgerwatch.cli.fleet.Joining;
import io.ledgerwatch.cli.node.Holder;
import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.LentPort;
import io.ledgerwatch.cli.node.RunConnection;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.RunMark;
import io.ledgerwatch.cli.node.Secret;
import io.ledgerwatch.cli.node.WarmLoop;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.Address;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Node.Role;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.ClassArchive;
import io.ledgerwatch.cli.process.Jvm;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.OwingRuns;
import io.ledgerwatch.cli.process.Reaper;
import io.ledgerwatch.cli.process.Secrets;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.cli.process.Tether;
import io.ledgerwatch.cli.store.Abandoned;
import io.ledgerwatch.cli.store.Adapters;
import io.ledgerwatch.cli.store.ExternalStore;
import io.ledgerwatch.cli.store.Followers;
import io.ledgerwatch.cli.store.Identities;
import io.ledgerwatch.cli.store.LeftHolds;
import io.ledgerwatch.cli.store.LogTrial;
import io.ledgerwatch.cli.store.RunStore;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a plan on this machine, brought up in steps: the constructor, {@link #connect},
 * {@link #claim}, {@link #start}. Closing it stops them.
 */
public final class Deployment implements AutoCloseable {
  /** Beyond the plan's longest pause. */
  private static final Duration TO_MARK = Duration.ofSeconds(60);

  /** Every node of the run calls a lent port, and a machine that is this slow needs its core. */
  private static final Duration LONGEST_LOAN = Duration.ofSeconds(2);

  private final Plan plan;
  private final IngredientRunner ingredients;
  private final RunFolder folder;
  private final Ports ports = new Ports();
  private final Site site;
  private final RunStore store;
  private final boolean rejoined;
  private final Supervisor supervisor;
  private final Equipment equipment;
  private final DiskSpace space;
  private final OwingRuns.Note note;
  private List<Follower> followers;
  private int storeCopies;
  private Topology topology;
  private List<String> copies = List.of();
  private @Nullable RunConnection connection;
  private @Nullable Joining joining;
  private boolean releasing;

  /** Whether the rows go too when the prefix is released, as after a check that was refused. */
  private boolean checksRefused;

  private volatile Optional<ClassArchive> learning = Optional.empty();

  /** What the {@link RunMark} says, if this launcher has claimed the prefix. */
  private @Nullable String mark;

  /** Makes every check that needs no node, and only then takes the folder. */
  Deployment(Plan plan, Path dir, @Nullable String host) throws IOException {
    this.plan = plan;
    ingredients = new IngredientRunner(plan);
    RunFolder named = new RunFolder(dir);
    Secrets.learn(plan);
    Preflight.checkPlan(plan);
    Tether.require();
    DiskSpace.requireRoom(named);
    site = Site.of(plan, host, ports);
    store = RunStore.of(plan, named, ports);
    equipment = Preflight.checkFaults(plan, store, true);
    topology = equipment.topology();
    followers = Stream.concat(store.follower().stream(), plan.followers().stream()).toList();

    if (!Files.exists(named.state())) {
      if (host != null) {
        Arrival.of(named, Objects.requireNonNull(plan.fleet()), host).announce();
      }
      site.checkPorts();
    }
    rejoined = FolderClaim.take(named, plan, host);
    folder = named.held();
    space = new DiskSpace(folder);
    note = OwingRuns.of(folder, plan);
    supervisor = new Supervisor(folder);
  }

  /**
   * Starts a plan's store and no harness. Its prefix has room for these accounts. It has none, but
   * for the first if that was needed to try a follower.
   */
  public static Deployment storeOnly(Plan plan, Path dir, long accounts) throws IOException {
    Deployment deployment = new Deployment(plan.onOneMachine(), dir, null);
    try {
      deployment.connect();
      deployment
          .claim(Math.max(accounts, plan.bank().size()), Doctor.FIRST_BALANCE)
          .forEach(warning -> System.err.println("warning: " + warning));
      deployment.site.checkPorts();
      deployment.startNodes(node -> !node.role().harness() && node.role() != Role.READER);
      return deployment;
    } catch (IOException | RuntimeException e) {
      deployment.close();
      throw e;
    }
  }

  /** A connection to the store, with all of its copies. */
  public Store openStore() {
    return connection().openStore();
  }

  /** Starts a throwaway cluster if there is one, learns the store's copies, and wires the nodes. */
  void connect() throws IOException {
    Map<String, Address> addresses = new LinkedHashMap<>(site.addresses());
    RunStore.Started started = store.start(folder, equipment, supervisor);
    if (store.settings().layout().sharded()) {
      topology = Preflight.checkFaults(plan, store, false).topology();
    }
    copies = new ArrayList<>(started.copies());
    storeCopies = copies.size();
    if (started.feedsFollower() && !topology.names(Role.FOLLOWER).isEmpty()) {
      copies.add(Follower.DEFAULT_NAME);
    } else {
      topology = topology.without(Role.FOLLOWER);
      Topology.of(plan).names(Role.FOLLOWER).forEach(addresses::remove);
    }
    for (int i = 0; i < plan.faults().size(); i++) {
      Plan.Fault fault = plan.faults().get(i);
      if (topology.candidates(fault.target()).isEmpty()) {
        String why =
            Servers.needsShards(fault.target())
                ? fault.lacksShards()
                : "the store has no change stream, so the run has no follower";
        throw new UsageException("faults[" + i + "].target: " + why);
      }
    }
    plan.followers().forEach(this::refuseIfStoreItself);
    // A host that rejoins must take each follower for what it did before, even if that is down.
    followers =
        rejoined && Files.exists(folder.wiring())
            ? Wiring.read(folder).followers()
            : followers.stream().map(each -> Followers.examined(plan, each)).toList();
    copies = Stream.concat(copies.stream(), followers.stream().map(Follower::name)).toList();
    Plan.Fleet fleet = plan.fleet();
    Wiring wiring = wiring(addresses);
    RunFolder.replaceDurably(folder.wiring(), Json.MAPPER.writeValueAsString(wiring));
    if (fleet == null) {
      Secret.create(folder);
      Identity.draw(plan).write(folder);
    }

    try {
      connection = RunConnection.client(folder, wiring);
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw new UsageException("fleet: " + e.getMessage(), e);
    }
    try (Store opened = openStore()) {
      Optional<String> flaw = KeyRange.flawIn(opened.partitions());
      if (flaw.isPresent()) {
        throw new UsageException("store: " + flaw.get() + ", so some rows would go unchecked");
      }
      Optional<String> refusal = connection().refusal(opened);
      if (refusal.isPresent()) {
        throw new UsageException(
            (plan.store().history() ? "store: " : "store.history: ") + refusal.get());
      }
    }
  }

  private void refuseIfStoreItself(Follower follower) {
    StoreSettings settings = follower.settings();
    String subject = Adapters.subject(follower);
    if (!store.members().isEmpty()
        && settings.prefix().equals(store.settings().prefix())
        && withoutLogin(settings).equals(withoutLogin(store.settings()))
        && Identities.overlap(
            store.members(),
            Adapters.asking(
                subject, () -> Adapters.of(plan.store(), follower).members(settings)))) {
      throw new UsageException(subject + " is the store itself, under the same prefix");
    }
  }

  private static Map<String, String> withoutLogin(StoreSettings settings) {
    Map<String, String> options = new HashMap<>(settings.options());
    List.of(Options.LOGIN_FROM, "user_file", "password_file").forEach(options::remove);
    return options;
  }

  IngredientRunner ingredients() {
    return ingredients;
  }

  /** Empties the store's prefix for this run, and gives the adapter's warnings. */
  List<String> claim() {
    return claim(plan.bank().size(), plan.bank().openingAsStored(0));
  }

  private List<String> claim(long accounts, long firstBalance) {
    Abandoned.prepare(folder, plan);
    List<String> warnings = store.claim(plan.needs().withAccounts(accounts));
    releasing = true;
    if (!plan.store().endpoints().isEmpty() || !plan.followers().isEmpty()) {
      note.hold();
    }
    try {
      store.prepareChecks();
      ingredients.start(store);
    } catch (RuntimeException e) {
      checksRefused = true;
      throw e;
    }
    if (plan.fleet() == null && !plan.store().endpoints().isEmpty()) {
      tryLogs(putMark(), firstBalance);
    }
    followers.forEach(follower -> Followers.claim(plan.store(), follower));
    if (LeftHolds.areFearedIn(plan)) {
      try (Store real = store.adapter().open(store.settings())) {
        LeftHolds.empty(real, plan.bank());
      }
    }
    return warnings;
  }

  /** A run that is suspended writes no heartbeat, so only this keeps `clean` from its prefix. */
  private String putMark() {
    String holder = Holder.current(folder).mark();
    mark = holder;
    try (Store real = store.adapter().open(store.settings())) {
      long deadline = System.nanoTime() + plan.pass().maxPause().plus(TO_MARK).toNanos();
      if (!Shell.await(() -> new RunMark(real).put(holder), deadline)) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE, "it took no write after the claim");
      }
      RunFolder.replaceDurably(folder.claimed(), holder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return holder;
  }

  private void tryLogs(String run, long firstBalance) {
    if (!topology.names(Role.READER).isEmpty()) {
      try (Store real = store.adapter().open(store.settings())) {
        LogTrial.require(plan, real, RunMark.beginning(run, firstBalance));
      }
    }
  }

  /**
   * Waits for the other hosts of a fleet, and binds the folder to their run.
   *
   * @param claim is run if this host begins a run on a real store
   * @return false if there was no run to take part in
   */
  boolean join(Runnable claim, Duration limit, Predicate<Duration> pause) throws IOException {
    site.checkPorts();
    Joining begun = new Joining(plan, folder, Objects.requireNonNull(site.host()));
    joining = begun;
    boolean joined;
    try (Store real = store.needsClaim() ? store.adapter().open(store.settings()) : null) {
      Optional<Joining.Prefix> prefix =
          Optional.ofNullable(real)
              .map(
                  open ->
                      new Joining.Prefix(
                          new RunMark(open),
                          claim,
                          marked -> tryLogs(marked, plan.bank().openingAsStored(0))));
      joined = begun.await(prefix, limit, pause);
      releasing &= !joined;
    }
    if (joined) {
      connection().close();
      connection = RunConnection.client(folder, Wiring.read(folder));
      if (site.first()) {
        ingredients.resume(store);
      }
    }
    return joined;
  }

  private Wiring wiring(Map<String, Address> addresses) {
    Plan.Fleet fleet = plan.fleet();
    return new Wiring(
        topology.spec(plan),
        plan.size(),
        plan.store().kind(),
        store.settings(),
        followers,
        plan.store().jars(),
        plan.store().history(),
        addresses,
        site.bind(),
        site.loopback(),
        fleet == null ? null : fleet.tls(),
        Jvm.networkThreads(plan));
  }

  /** Whether a fleet's other hosts are at work. The first asks this, and needs no store for it. */
  boolean isRunUnderWay() {
    String host = site.host();
    return host != null && Joining.isUnderWay(wiring(site.addresses()), host);
  }

  /** Marks a fleet's run as over. Until then it goes on without this host, and keeps its prefix. */
  void endFleetRun() throws IOException {
    Files.writeString(folder.ended(), "");
    releasing = site.first();
  }

  /**
   * Starts every node. A fleet's hosts are too small to write a class archive beside their work,
   * and warm nodes have little use for one.
   */
  void start(BooleanSupplier interrupted) throws IOException {
    if (plan.fleet() == null && !WarmLoop.isAskedFor()) {
      learning = ClassArchive.toLearn(plan.store().kind());
    }
    Optional<String> lender = Optional.ofNullable(joining).flatMap(Joining::borrowsFrom);
    // A launcher that was killed may have left a port marked as lent.
    for (Node node : site.nodes()) {
      new LentPort(folder, node.name()).giveBack();
    }
    site.checkPorts(
        site.nodes().stream().filter(node -> !lender.equals(Optional.of(node.name()))).toList());
    if (lender.isEmpty()) {
      leaveLobby();
      startNodes(node -> true);
      return;
    }
    LentPort port = new LentPort(folder, lender.get());
    port.keep();
    startNodes(node -> true);
    NodeProcess process = supervisor.node(port.node()).orElseThrow();
    Shell.await(
        () -> port.isWanted() || !process.alive() || interrupted.getAsBoolean(),
        System.nanoTime() + LONGEST_LOAN.toNanos());
    leaveLobby();
    port.giveBack();
  }

  private void leaveLobby() {
    if (joining != null) {
      joining.close();
    }
  }

  /** The class archive that this run is to write. The caller closes it. */
  Optional<ClassArchive> learning() {
    return learning;
  }

  private void startNodes(Predicate<Node> wanted) throws IOException {
    List<NodeProcess> processes = new ArrayList<>();
    for (Node node :
        site.nodes().stream().filter(wanted.and(topology.nodes()::contains)).toList()) {
      NodeProcess.Program program =
          NodeProcess.Program.always(Jvm.node(folder, plan, node, learning));
      String address = site.address(node).toString();
      NodeProcess process = equipment.fit(folder, node, address, folder.data(node.name()), program);
      if (mayBeWarm(node)) {
        process.beginWarm(Jvm.warmNode(folder, plan, node));
      }
      processes.add(process);
    }
    supervisor.start(processes);
  }

  /**
   * A store under test starts cold, as do a user's own jars and programs, whose state is unknown.
   */
  private boolean mayBeWarm(Node node) {
    return WarmLoop.isAskedFor()
        && (node.role().harness() || node.role() == Role.FOLLOWER)
        && !equipment.isNeededBy(node)
        && plan.store().jars().isEmpty()
        && !Adapters.startsAProgram(plan.store());
  }

  RunStore store() {
    return store;
  }

  /** The node at the endpoint with this index; null if there is no such endpoint. */
  @Nullable String member(int endpoint) {
    return endpoint >= 0 && endpoint < store.settings().endpoints().size()
        ? Servers.of(store.settings()).all().get(endpoint).node().name()
        : null;
  }

  StoreControl control() {
    return store.control(connection().network(), supervisor);
  }

  /** Those that Ledgerwatch only reads. */
  List<Follower> followers() {
    return followers;
  }

  /** How many of the copies are the store's own. */
  int storeCopies() {
    return storeCopies;
  }

  DiskSpace space() {
    return space;
  }

  Plan plan() {
    return plan;
  }

  RunFolder folder() {
    return folder;
  }

  Site site() {
    return site;
  }

  Topology topology() {
    return topology;
  }

  /** Known only after {@link #connect}. */
  List<String> copies() {
    return copies;
  }

  boolean rejoined() {
    return rejoined;
  }

  Supervisor supervisor() {
    return supervisor;
  }

  RunConnection connection() {
    return Objects.requireNonNull(connection, "not connected yet");
  }

  @Override
  public void close() throws IOException {
    try (ports;
        store;
        supervisor) {
      store.stopTending();
      leaveLobby();
      if (connection != null) {
        connection.close();
      }
    } finally {
      if (releasing && endMark()) {
        boolean released = store.release();
        if (!Followers.releaseAll(plan.store(), followers) || !released) {
          Reaper.startAbandoning(folder);
        } else {
          note.released();
        }
        if (released && checksRefused && !plan.store().endpoints().isEmpty()) {
          ExternalStore.remove(plan.store());
        }
      }
    }
  }

  /** False if a later run has the prefix, as when this host stood still for a night. */
  private boolean endMark() {
    Optional<String> run =
        plan.fleet() == null
            ? Optional.ofNullable(mark)
            : Identity.read(folder).map(Identity::run).or(() -> RunFolder.read(folder.claimed()));
    if (!store.needsClaim() || run.isEmpty()) {
      return true;
    }
    try (Store real = store.adapter().open(store.settings())) {
      return new RunMark(real).end(run.get());
    }
  }
}
