package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.node.LogNode;
import io.ledgerwatch.harness.log.writer.QuorumLog;
import io.ledgerwatch.harness.reads.MemoryBook;
import io.ledgerwatch.harness.reads.ReadDoubt;
import io.ledgerwatch.harness.reads.SuspicionBook;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Faults;
import io.ledgerwatch.harness.sim.engine.SimDisk;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimReplyDisk;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.Truth;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.harness.worker.Workers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** One seeded run: a plan, a store, log and worker nodes, and faults. A subclass leads it. */
public abstract class Schedule implements Faults.Machines {
  public final World world;
  public final RunSpec spec;
  public final Truth truth;
  public final Faults faults;
  boolean hasRestartedALogNode;
  private final Map<String, SimDisk> disks = new HashMap<>();
  private final Map<String, SimReplyDisk> replyDisks = new HashMap<>();
  private final Map<String, MemoryBook> bookFiles = new HashMap<>();
  private final Map<SimNode, SuspicionBook> books = new HashMap<>();

  Schedule(long seed, boolean beyondTolerance) {
    this(seed, beyondTolerance, UnaryOperator.identity());
  }

  /** {@code change} makes the plan out of one that was drawn. */
  Schedule(long seed, boolean beyondTolerance, UnaryOperator<RunSpec> change) {
    world = new World(seed);
    SplittableRandom random = world.random();
    long accounts = world.chance(0.2) ? 8 : 100;
    int workerNodes = random.nextInt(1, 3);
    RunSpec drawn =
        Specs.of(
            new Bank(seed, accounts, accounts * 20 + 3, random.nextDouble(), 5),
            workerNodes + random.nextInt(2),
            random.nextInt(10, 60),
            workerNodes,
            world.chance(0.25) ? 2 : 1,
            2);
    spec = change.apply(Specs.with(drawn, false, maxPause(drawn)));
    truth = new Truth(world, spec);
    spec.logGroups().forEach(group -> group.forEach(node -> disks.put(node, new SimDisk(world))));
    disks.values().forEach(truth::watch);
    faults = new Faults(world, spec, this, beyondTolerance);
  }

  public Duration maxPause(RunSpec drawn) {
    return drawn.maxPause();
  }

  /** Runs to the end, and throws {@link Broken} if an invariant does not hold. */
  public abstract void play();

  /** Starts what leads or follows a leader on a node. {@code load} is null if it has no workers. */
  abstract void bootLeadership(SimNode node, Load load);

  public abstract Store connect(SimNode node);

  /** What a worker has to say against the store's reads, which only a sound store must not hear. */
  void accused(Object reads) {
    world.fail(new Broken(Broken.Invariant.NO_FALSE_ALARM, reads.toString()));
  }

  /** What has happened so far, for the message of a failure. */
  public String story() {
    return faults.story();
  }

  @Override
  public void boot(String name) {
    hasRestartedALogNode |= disks.containsKey(name) && world.node(name) != null;
    SimNode node = world.start(name);
    Load load = null;
    if (disks.containsKey(name)) {
      new LogNode(spec, node, node, disks.get(name));
    } else if (spec.workerNodes().contains(name)) {
      SimReplyDisk replies = replyDisk(name);
      Workers workers =
          new Workers(
              spec,
              name,
              node,
              connect(node),
              new QuorumLog(spec, node, node),
              replies,
              book(node));
      node.every(
          Duration.ofMillis(200),
          () -> {
            bookFile(name).proven().forEach(this::accused);
            if (book(node).all().open().stream()
                .anyMatch(one -> one.stage() instanceof ReadDoubt)) {
              world.mark("doubted");
            }
          });
      load = workers;
    }
    bootLeadership(node, load);
  }

  public final SimReplyDisk replyDisk(String node) {
    return replyDisks.computeIfAbsent(node, any -> new SimReplyDisk());
  }

  /** The book of suspicions of this process of a node. */
  public final SuspicionBook book(SimNode node) {
    String origin = node.self() + " " + books.size();
    return books.computeIfAbsent(node, any -> bookFile(node.self()).open(origin));
  }

  public final MemoryBook bookFile(String node) {
    return bookFiles.computeIfAbsent(node, any -> new MemoryBook());
  }

  @Override
  public void forget(String node) {
    bookFiles.remove(node);
    if (replyDisks.remove(node) != null) {
      world.mark("replies lost");
    }
  }

  @Override
  public boolean everyDiskHasBegun() {
    return truth.everyDiskHasBegun();
  }

  @Override
  public SimDisk disk(String logNode) {
    return disks.get(logNode);
  }
}
