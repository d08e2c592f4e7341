package io.ledgerwatch.harness;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.copy.KeptReceipts;
import io.ledgerwatch.harness.auditor.AuditorNode;
import io.ledgerwatch.harness.auditor.ChangeFile;
import io.ledgerwatch.harness.auditor.WorkerLink;
import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.deputy.Deputy;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.harness.log.disk.FileDisk;
import io.ledgerwatch.harness.log.node.LogNode;
import io.ledgerwatch.harness.log.reader.LogKeeper;
import io.ledgerwatch.harness.log.writer.QuorumLog;
import io.ledgerwatch.harness.reads.SuspicionBook;
import io.ledgerwatch.harness.reads.SuspicionFile;
import io.ledgerwatch.harness.time.TenthsFile;
import io.ledgerwatch.harness.worker.Fencer;
import io.ledgerwatch.harness.worker.ReplyFile;
import io.ledgerwatch.harness.worker.Workers;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.ThreadLoop;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Puts together the parts of one harness process: a worker node, a log node or an auditor. */
public final class HarnessNode implements AutoCloseable {
  private static final int TALLYING_THREADS =
      Math.min(4, 1 + Runtime.getRuntime().availableProcessors());

  private final RunSpec spec;
  private final Network network;
  private final Store store;
  private final Path dataDir;
  private final SuspicionBook book;
  private final ExecutorService tallying =
      Executors.newFixedThreadPool(TALLYING_THREADS, Threads.daemons("tally"));
  private final List<ThreadLoop> loops = new ArrayList<>();
  private final FileDisk logDisk;
  private final ReplyFile replies;

  private HarnessNode(RunSpec spec, Network network, Store store, Path dataDir) {
    this.spec = spec;
    this.network = network;
    this.store = store;
    this.dataDir = dataDir;
    logDisk = new FileDisk(dataDir);
    replies = new ReplyFile(dataDir);
    SuspicionFile file = new SuspicionFile(dataDir);
    String life = Long.toHexString(new SecureRandom().nextLong());
    book = new SuspicionBook(network.self() + " " + life, file.load(), file::save);
  }

  /** Starts the parts that the run gives to this node's name. */
  public static HarnessNode start(
      RunSpec spec,
      Network network,
      Store store,
      Path dataDir,
      TenthsFile tenths,
      EpochRange epochs) {
    HarnessNode node = new HarnessNode(spec.on(store), network, spec.bank().viewOf(store), dataDir);
    String self = network.self();
    if (spec.workerNodes().contains(self)) {
      node.startWorkers(tenths);
    }
    if (spec.logGroups().stream().anyMatch(group -> group.contains(self))) {
      node.startLog();
    }
    if (Roster.of(spec).all().contains(self)) {
      node.startAuditor(epochs);
    }
    return node;
  }

  @Override
  public void close() throws IOException {
    loops.forEach(ThreadLoop::close);
    tallying.shutdownNow();
    try (replies) {
      logDisk.close();
    }
  }

  private void startWorkers(TenthsFile tenths) {
    // The workers never block, so they can share a node's only network thread.
    ThreadLoop loop = network.loop("workers");
    loops.add(loop);
    loop.execute(
        () -> {
          QuorumLog log = new QuorumLog(spec, network, loop);
          Workers workers = new Workers(spec, network.self(), loop, store, log, replies, book);
          workers.keepTenths(tenths::append);
          workers.acknowledgements().serve(network);
          new WorkerLink(spec, network, loop, workers, book);
        });
  }

  private void startLog() {
    ThreadLoop loop = loop("log");
    loop.execute(() -> new LogNode(spec, network, loop, logDisk));
  }

  private void startAuditor(EpochRange epochs) {
    ThreadLoop loop = loop("auditor");
    ThreadLoop ledgerLoop = loop("ledger");
    ThreadLoop searches = loop("searches");
    FactFiles shelf = new FactFiles(dataDir, loop("facts"));
    LogKeeper ledger =
        new LogKeeper(spec, network, ledgerLoop, new Fencer(spec, store, ledgerLoop));
    ledgerLoop.execute(
        () ->
            new Deputy(
                spec,
                network,
                ledgerLoop,
                ledger,
                store::readLatest,
                KeptReceipts.areUsedOn(store),
                new SecureRandom()));
    AuditorNode.Tools tools =
        new AuditorNode.Tools(
            store,
            ledger,
            shelf,
            book,
            new ChangeFile(dataDir, book::adopt),
            searches,
            tallying,
            AuditorRoom.OF_THIS_HEAP,
            epochs,
            loop("pulse"),
            Clock.systemUTC(),
            new SecureRandom());
    ThreadLoop reads = loop("reads");
    loop.execute(
        () -> {
          AuditorNode auditor = new AuditorNode(spec, network, loop, tools);
          auditor.startReading(reads);
          auditor.hurry();
        });
  }

  private ThreadLoop loop(String name) {
    ThreadLoop loop = new ThreadLoop(name);
    loops.add(loop);
    return loop;
  }
}
