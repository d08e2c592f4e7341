package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreWrapper;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.mvstore.ReaderCopy;
import io.ledgerwatch.mvstore.StoreWithFollower;
import io.ledgerwatch.wire.Gate;
import io.ledgerwatch.wire.SocketNetwork;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** One process's way to the nodes of a run, and to its store. */
public final class RunConnection implements AutoCloseable {
  private static final int BIND_ATTEMPTS = 30;

  private final Wiring wiring;
  private final SocketNetwork network;

  RunConnection(RunFolder folder, Wiring wiring, String self, int threads, Gate gate) {
    this.wiring = wiring;
    String secret = Secret.of(folder, wiring);
    network =
        new SocketNetwork(
            new SocketNetwork.Settings(
                self, wiring::resolve, secret, Secret.isOfFleet(folder), wiring.tls(), threads),
            gate);
  }

  /** For a process that is no node: it only calls, and no partition applies to it. */
  public static RunConnection client(RunFolder folder, Wiring wiring) {
    // Observers spread over the auditors by their names.
    String name = "client-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    return new RunConnection(folder, wiring, name, 1, Gate.OPEN);
  }

  public SocketNetwork network() {
    return network;
  }

  /** Opens the store with all of its copies, but not the followers that the user feeds. */
  public Store openStore() {
    return openStore(UnaryOperator.identity());
  }

  /**
   * Why the run's copies cannot be audited, if they cannot. Only members with no history can leave
   * a follower with none to borrow, so only then are the followers opened.
   *
   * @param members the store as {@link #openStore()} gives it
   */
  public Optional<String> refusal(Store members) {
    Optional<String> ofMembers = Copies.refusal(members);
    if (ofMembers.isPresent() || Copies.exactPositions(members, members.copies().get(0))) {
      return ofMembers;
    }
    if (wiring.spec().bank().terms().mix().sharedLimits()) {
      return Optional.of("load.shared_limits needs a store that lists the changes of each commit");
    }
    UnaryOperator<Store> asItIs = UnaryOperator.identity();
    try (Store all =
        join(openStore(), wiring.followers(), one -> open(one, asItIs), false, System::nanoTime)) {
      return Copies.refusal(all);
    }
  }

  /**
   * Keeps a version readable for a while, where that is harmless. Some external stores take a pin
   * as leave to collect all below it, which only the run may give.
   */
  public void hold(Store store, String name, long version, Duration lease) {
    wiring
        .hostedStore()
        .ifPresent(hosted -> store.pins().orElseThrow().pin(name, version, lease).join());
  }

  /**
   * Opens the store as a harness node has it: with followers, behind partitions, inside wrappers.
   *
   * @param claimed whether the run has claimed tables that earlier runs may have used
   */
  Store openHarnessStore(
      UnaryOperator<Store> leased, UnaryOperator<Store> partitioned, boolean claimed) {
    Store members = openStore(real -> partitioned.apply(leased.apply(real)));
    Store store =
        join(members, wiring.followers(), one -> open(one, partitioned), claimed, System::nanoTime);
    for (StoreWrapper wrapper : adapters().wrappers()) {
      store = wrapper.wrap(store, network.self(), wiring.settings());
    }
    return store;
  }

  static Store join(
      Store members,
      List<Follower> followers,
      Function<Follower, Store> open,
      boolean claimed,
      LongSupplier nanoTime) {
    Store all = members;
    for (Follower follower : followers) {
      all = new WithFollower(all, follower, open.apply(follower));
    }
    return claimed ? new AfterTheOpening(all, nanoTime) : all;
  }

  /** Opens, from any bookmark, the log that this node reads. */
  Function<String, FollowedLog> logOpener(String mark) {
    Follower log = Objects.requireNonNull(Topology.readers(wiring.followers()).get(network.self()));
    StoreAdapter adapter = adapters().adapter(log.kind());
    FollowedLog.Beginning beginning =
        RunMark.beginning(mark, wiring.spec().bank().openingAsStored(0));
    return bookmark -> adapter.openLog(log.settings(), beginning, bookmark);
  }

  private Store open(Follower follower, UnaryOperator<Store> partitioned) {
    return Topology.readers(wiring.followers()).entrySet().stream()
        .filter(reader -> reader.getValue().equals(follower))
        .<Store>map(reader -> new ReaderCopy(network, reader.getKey()))
        .findAny()
        .orElseGet(
            () ->
                partitioned.apply(
                    adapters().adapter(follower.kind()).openFollower(follower.settings())));
  }

  /** Opens a real store through its adapter, with no follower. */
  Store openAdapter() {
    return adapter().open(wiring.settings());
  }

  StoreAdapter adapter() {
    return adapters().adapter(wiring.kind(), wiring.settings());
  }

  /**
   * The port is also the lock on the node's folder, so a second process of the same name is
   * refused. One that was killed a moment ago gets the time to let go.
   */
  void listen() throws InterruptedException {
    InetSocketAddress own =
        new InetSocketAddress(wiring.bind(), wiring.address(network.self()).port());
    for (int attempt = 1; ; attempt++) {
      try {
        network.listen(own);
        return;
      } catch (Exception e) {
        // Netty throws the checked BindException without declaring it.
        if (!(e instanceof BindException)) {
          throw e;
        }
        if (attempt == BIND_ATTEMPTS) {
          throw new UsageException(own + " is taken; is the node running already?", e);
        }
        Thread.sleep(100);
      }
    }
  }

  @Override
  public void close() {
    network.close();
  }

  private Store openStore(UnaryOperator<Store> partitioned) {
    Optional<HostedStore> hosted = wiring.hostedStore();
    if (hosted.isPresent()) {
      return hosted.get().open(network);
    }
    Store store = partitioned.apply(openAdapter());
    if (wiring.addresses().containsKey(Topology.FOLLOWER)) {
      store = new StoreWithFollower(store, network, Topology.FOLLOWER);
    }
    return wiring.history() ? store : new WithoutHistory(store);
  }

  private AdapterLoader adapters() {
    return new AdapterLoader(wiring.jars().stream().map(Path::of).toList());
  }

  private static final class WithoutHistory extends ForwardingStore {
    WithoutHistory(Store inner) {
      super(inner);
    }

    @Override
    public Optional<RowHistory> history() {
      return Optional.empty();
    }

    @Override
    public Optional<AbandonedLogs> abandonedLogs() {
      return Optional.empty();
    }
  }
}
