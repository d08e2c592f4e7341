package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.process.Clocks;
import io.ledgerwatch.cli.process.Disks;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.SlowDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process on this machine. One that an outside tool killed is left to that tool. */
final class ProcessVictim implements Victim {
  private static final Duration TIME_TO_STOP = Duration.ofSeconds(30);

  private final NodeProcess process;
  private final RunFolder folder;
  private final String name;

  /** Runs the actions that the user named. */
  private final Victim commands;

  private final List<Episode> inForce = new ArrayList<>();

  /** The life that a fault ended, or 0. */
  private long killedPid;

  private boolean paused;
  private Duration clockOffset = Duration.ZERO;
  private Duration syncDelay = Duration.ZERO;
  private @Nullable SlowDisk slowDisk;

  ProcessVictim(NodeProcess process, RunFolder folder, Victim commands) {
    this.process = process;
    this.folder = folder;
    this.commands = commands;
    name = process.node().name();
  }

  /** The node stands still meanwhile, so the copy is what a crash at that moment would leave. */
  @Override
  public void backUp(Episode restore) throws IOException {
    boolean runs = process.alive() && !paused;
    if (runs) {
      process.pause();
    }
    try {
      copy(process.dataDir(), Files.createDirectories(folder.backup(restore.number(), name)));
    } finally {
      if (runs) {
        process.resume();
      }
    }
  }

  /** A fault of the network needs nothing here: it is read from the file of cuts. */
  @Override
  public Optional<String> apply(Episode episode) throws IOException {
    Action action = episode.action();
    boolean ours = process.alive() || killedPid == process.pid();
    inForce.add(episode);
    if (action == Action.NAMED) {
      return commands.apply(episode);
    }
    if (action == Action.UPGRADE) {
      killedPid = process.pid();
      boolean inOrder = process.stopToUpgrade(TIME_TO_STOP);
      process.kill();
      return Optional.of(
          inOrder
              ? ""
              : "it did not stop within %d s, and was killed".formatted(TIME_TO_STOP.toSeconds()));
    }
    if (action.kills()) {
      kill();
    }
    if (action.kills() && action != Action.KILL) {
      process.kill();
      process.awaitDeath();
      return Optional.of(changeFiles(episode));
    }
    if (action == Action.PAUSE && process.alive()) {
      process.pause();
      paused = true;
    }
    if (action == Action.CLOCK && process.alive() && killedPid == 0) {
      Clocks.requireFitted(folder, process);
    }
    adjust(false);
    return Optional.of("").filter(none -> ours || episode.effect().onNetwork());
  }

  @Override
  public void takeUp(Episode episode) throws IOException {
    if (episode.action().kills()) {
      inForce.add(episode);
      kill();
    } else if (episode.action() == Action.NAMED) {
      inForce.add(episode);
    } else if (!episode.action().isOrder()) {
      var unused = apply(episode);
    }
  }

  @Override
  public void release(List<Episode> remaining) throws IOException {
    inForce.retainAll(remaining);
    boolean restarted = false;
    if (inForce.stream().noneMatch(episode -> episode.action().stops())) {
      if (killedPid == process.pid()) {
        process.restart();
        restarted = true;
      } else if (paused && process.alive()) {
        process.resume();
      }
      killedPid = 0;
      paused = false;
    }
    adjust(restarted);
    commands.release(inForce);
  }

  /** Starts a node that has refused its damaged files on an empty folder, as an operator would. */
  void replace() throws IOException {
    if (process.refusedDamage()) {
      process.kill();
      process.awaitDeath();
      process.wipe();
      Disks.sync(folder, name);
      process.restart();
      adjust(true);
    }
  }

  /** Ends what would outlive the run, and starts nothing. */
  @Override
  public void abandon() throws IOException {
    inForce.clear();
    try {
      adjust(false);
    } finally {
      commands.abandon();
    }
  }

  private void kill() {
    if (process.alive()) {
      process.kill();
      killedPid = process.pid();
    }
  }

  private String changeFiles(Episode episode) throws IOException {
    String detail = "";
    switch (episode.action()) {
      case POWER_LOSS -> Disks.cutPower(folder, name);
      case CORRUPT -> {
        long seed = episode.seed() + name.hashCode();
        detail = Damage.inflict(folder.reach(process.dataDir()), episode.effect(), seed);
        process.damaged();
      }
      case RESTORE -> {
        process.wipe();
        copy(folder.backup(episode.number(), name), folder.reach(process.dataDir()));
        // etcd stops when its leader knows that it once had more.
        process.damaged();
      }
      default -> process.wipe();
    }
    Disks.sync(folder, name);
    return detail;
  }

  /** Brings the clock and the disk to where the faults in force have them. */
  private void adjust(boolean newLife) throws IOException {
    Duration offset =
        amounts(Action.CLOCK.verb()).reduce(Duration.ZERO, (sum, each) -> sum.plus(each));
    if (!offset.equals(clockOffset)) {
      Clocks.shift(folder, name, offset);
      clockOffset = offset;
    }
    Duration delay =
        amounts(Action.SLOW.verb() + "-" + Effect.DISK)
            .max(Duration::compareTo)
            .orElse(Duration.ZERO);
    if (newLife || !delay.equals(syncDelay)) {
      if (slowDisk != null) {
        slowDisk.close();
        slowDisk = null;
      }
      syncDelay = delay;
      if (!delay.isZero() && process.alive() && killedPid == 0) {
        slowDisk = new SlowDisk(folder, process, delay);
      }
    }
  }

  private Stream<Duration> amounts(String command) {
    return inForce.stream()
        .map(Episode::effect)
        .filter(effect -> effect.command().equals(command))
        .map(Effect::amount);
  }

  /** Java's own copy would lose the owners, and fill the holes of a sparse file. */
  private static void copy(Path from, Path to) throws IOException {
    Optional<String> failure =
        Shell.failure("cp -a \"$1/.\" \"$2\"", List.of(from.toString(), to.toString()));
    if (failure.isPresent()) {
      throw new IOException("its files could not be copied: " + failure.get());
    }
  }
}
