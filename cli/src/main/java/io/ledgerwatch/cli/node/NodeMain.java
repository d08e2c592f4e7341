package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.kit.WithinARun;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.harness.HarnessNode;
import io.ledgerwatch.harness.time.TenthsFile;
import io.ledgerwatch.mvstore.FollowerNode;
import io.ledgerwatch.mvstore.ReaderNode;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.ThreadLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process of one node. Its arguments are the run's folder, its role and its name. */
public final class NodeMain {
  /** The exit status after an uncaught exception. */
  public static final int CRASHED = 70;

  private static final int REFUSED = 2;
  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

  private final RunFolder folder;
  private final String name;

  /** The latest first, which is the node itself. */
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();

  private volatile boolean stopping;

  private NodeMain(RunFolder folder, String name) {
    this.folder = folder;
    this.name = name;
  }

  public static void main(String[] args) throws Exception {
    Locale.setDefault(Locale.ROOT);
    if (WarmLoop.isAskedFor()) {
      System.exit(WarmLoop.serve(NodeMain::serveOneRun));
    }
    NodeMain node = started(args);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> node.stop(1)));
    new CountDownLatch(1).await();
  }

  /** The launcher sends a line when the run is over. If it dies, its pipe closes instead. */
  private static int serveOneRun(String[] args, BufferedReader launcher)
      throws IOException, InterruptedException {
    NodeMain node = started(args);
    if (launcher.readLine() == null) {
      node.haltWithout(Optional.empty());
    }
    node.stop(node.opened.size());
    return 0;
  }

  private static NodeMain started(String[] args) throws IOException, InterruptedException {
    NodeMain node = new NodeMain(new RunFolder(Path.of(args[0])).held(), args[2]);
    Thread.setDefaultUncaughtExceptionHandler(node::crash);
    try {
      node.opened.push(node.start(Node.Role.valueOf(args[1])));
    } catch (UsageException refusal) {
      LOG.error("{} does not start: {}", args[2], refusal.getMessage());
      System.exit(REFUSED);
    }
    return node;
  }

  private AutoCloseable start(Node.Role role) throws IOException, InterruptedException {
    Wiring wiring = Wiring.read(folder);
    NetworkFaults cuts = new NetworkFaults(folder, name, wiring.addresses().keySet());
    ThreadLoop loop = own(new ThreadLoop("launcher-watch"));
    loop.every(Duration.ofMillis(50), cuts::refresh);
    Optional<Life> launcher = RunFolder.read(folder.running()).map(Long::valueOf).flatMap(Life::of);
    loop.every(Duration.ofSeconds(1), () -> haltWithout(launcher));

    RunConnection connection =
        own(new RunConnection(folder, wiring, name, networkThreads(role, wiring), cuts));
    Optional<Identity> fleetRun =
        Files.exists(folder.secret()) ? Optional.empty() : Identity.read(folder);
    fleetRun.ifPresent(
        run ->
            Greeting.serve(
                connection.network(), Secret.ofVisitors(wiring), new NodeGreeting(folder, run)));
    new LentPort(folder, name).take();
    connection.listen();
    LOG.info("{} starts as process {}", name, ProcessHandle.current().pid());
    Network network = connection.network();
    Path data = Files.createDirectories(folder.reach(folder.data(name)));
    List<String> members =
        Servers.of(wiring.settings()).all().stream().map(server -> server.node().name()).toList();
    UnaryOperator<Store> partitioned =
        store -> CutOffStore.whenever(store, () -> cuts.hides(members));
    Optional<String> mark = fleetRun.map(Identity::run).or(() -> RunFolder.read(folder.claimed()));
    UnaryOperator<Store> leased =
        store ->
            fleetRun
                .map(run -> leased(store, wiring, run, connection.adapter().takesReads()))
                .orElse(store);
    return switch (role) {
      case WORKER, LOG, AUDITOR -> {
        NodeCounts counts =
            new NodeCounts(
                folder,
                own(connection.openHarnessStore(leased, partitioned, mark.isPresent())),
                wiring.settings().ingredients().stream().anyMatch(one -> !one.routine()));
        yield counts.follow(
            HarnessNode.start(
                wiring.spec(),
                network,
                counts.store(),
                data,
                new TenthsFile(folder.tenths(name)),
                mark.map(RunMark::epochs).orElse(EpochRange.ALL)),
            own(new ThreadLoop("counts")));
      }
      case COMMIT, STORAGE, GATEWAY ->
          wiring.hostedStore().orElseThrow().start(network, data, folder.planted());
      case READER -> ReaderNode.start(connection.logOpener(mark.orElseThrow()), network, data);
      case FOLLOWER ->
          FollowerNode.start(own(partitioned.apply(connection.openAdapter())), network, data);
      case MEMBER -> throw new IllegalArgumentException("a member is its store's own program");
    };
  }

  /** A node whose work is all on one loop is quickest with that loop on its only network thread. */
  private static int networkThreads(Node.Role role, Wiring wiring) {
    return switch (role) {
      case STORAGE, READER, FOLLOWER -> 1;
      default -> wiring.networkThreads();
    };
  }

  private Store leased(Store store, Wiring wiring, Identity run, boolean takesReads) {
    String host = wiring.address(name).host();
    Lobby lobby = new Lobby(wiring, host);
    Panel panel = Panel.of(host, lobby.doors().hostsWithNodes());
    RunMark mark = new RunMark(store);
    return new CutOffStore(
        takesReads ? new WithinARun(store, RunMark.KEY, run.run()) : store,
        new Lease(run, panel, () -> mark.says(run), lobby::ask, System::nanoTime));
  }

  /** The launcher's reaper ends its nodes. This is for when both were killed at once. */
  private void haltWithout(Optional<Life> launcher) {
    if (launcher.filter(Life::goesOn).isEmpty()) {
      LOG.warn("{} ends, because its launcher is gone", name);
      try {
        SpareReaper.startIfNeeded(folder);
      } catch (IOException e) {
        LOG.warn("The other nodes may be left running", e);
      } finally {
        Runtime.getRuntime().halt(REFUSED);
      }
    }
  }

  private <T extends AutoCloseable> T own(T part) {
    opened.push(part);
    return part;
  }

  /** Closes the latest parts. A process that is ending need close only the node itself. */
  private void stop(int parts) {
    stopping = true;
    try {
      for (int i = 0; i < parts; i++) {
        opened.pop().close();
      }
    } catch (Exception e) {
      LOG.warn("{} did not stop cleanly", name, e);
    }
  }

  private void crash(Thread thread, Throwable failure) {
    if (stopping) {
      return;
    }
    try {
      LOG.error("{} crashed in thread {}", name, thread.getName(), failure);
      Files.writeString(
          folder.crash(name),
          "%s crashed: %.300s. See %s.".formatted(name, failure, folder.log(name)));
    } catch (IOException e) {
      LOG.error("The crash could not be noted", e);
    } finally {
      Runtime.getRuntime().halt(CRASHED);
    }
  }
}
