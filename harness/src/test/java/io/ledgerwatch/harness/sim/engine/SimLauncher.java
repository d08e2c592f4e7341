package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.auditor.DiskHandIn;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.disk.LogMarks;
import io.ledgerwatch.harness.log.writer.Courier;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.worker.ReplyBook;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A launcher of all the nodes. It polls, speaks for those that are down, and reads the disks last.
 */
public final class SimLauncher {
  public static final String FIRST = "first-launcher";

  private final RunSchedule run;
  private final RunObserver observer;
  private final DiskHandIn hearing;
  private final Set<String> own;
  private final Predicate<String> isDown;
  private RunObserver.Known known;
  private FaultRecords deeds = FaultRecords.NONE;
  private boolean polling;

  public SimLauncher(RunSchedule run) {
    this(
        run,
        FIRST,
        Set.copyOf(Specs.nodes(run.spec)),
        Duration.ofMillis(200),
        node -> !run.world.node(node).isAlive() || run.world.node(node).isPaused());
  }

  /** The launcher of one host in a fleet. */
  public SimLauncher(
      RunSchedule run, String name, Set<String> own, Duration period, Predicate<String> isDown) {
    this.run = run;
    this.own = own;
    this.isDown = isDown;
    SimNode node = run.world.start(name);
    observer = new RunObserver(run.spec, node, name.equals(FIRST), node::nanoTime);
    hearing =
        new DiskHandIn(
            new Courier(run.spec, node, node), observer, own, this::testimony, run::changeFile);
    node.every(period, this::poll);
  }

  /** Notes what it has done to a node, and tells the others from its next poll on. */
  public void did(FaultRecord deed) {
    deeds = deeds.merge(FaultRecords.of(List.of(deed)));
  }

  public Optional<Saved> knows() {
    return Optional.ofNullable(known).map(RunObserver.Known::saved);
  }

  /** The report, from all that it has heard and all the disks. */
  public RunState finish() {
    run.world.runUntil(
        () -> known != null && known.state().ending() != null, Duration.ofSeconds(10));
    Specs.nodes(run.spec).stream()
        .flatMap(node -> run.shelf(node).stream())
        .forEach(observer::recall);
    readSuspicions();
    return observer
        .hear(
            () -> Specs.nodes(run.spec).stream().flatMap(node -> testimony(node).stream()).toList())
        .orElseThrow()
        .state();
  }

  private void poll() {
    if (!polling) {
      polling = true;
      readSuspicions();
      if (!deeds.equals(FaultRecords.NONE)) {
        observer.learn(Facts.of(deeds));
      }
      observer
          .poll()
          .thenAccept(
              answer -> {
                polling = false;
                known = answer.orElse(known);
              });
    }
    if (known != null) {
      hearing.speakFor(
          own.stream().filter(isDown).collect(Collectors.toSet()), known.saved().facts());
    }
  }

  private void readSuspicions() {
    own.stream()
        .map(node -> run.bookFile(node).saved())
        .filter(saved -> !saved.equals(Suspicions.NONE))
        .map(Facts::of)
        .forEach(observer::learn);
  }

  private List<Testimony> testimony(String node) {
    Workload workload = new Workload(run.spec.bank());
    try {
      return run.disk(node) == null
          ? ReplyBook.read(run.replyDisk(node), workload)
          : LogMarks.read(run.disk(node), workload);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
