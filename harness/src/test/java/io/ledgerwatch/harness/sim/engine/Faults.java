package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.harness.RunSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Draws the faults of one schedule. They overlap freely, and all have ended by {@link #endsAt}. */
public final class Faults {
  private static final int MAX_FAULTS = 8;
  private static final int MAX_FAULT_MILLIS = 5000;

  /** Starts a node's process anew. */
  public interface Machines {
    void boot(String node);

    SimDisk disk(String logNode);

    /** Whether no log node looks as if it was wiped, because it missed the log's beginning. */
    boolean everyDiskHasBegun();

    /** Empties all that a node keeps besides the intent log. */
    void forget(String node);
  }

  private final World world;
  private final Machines machines;
  private final boolean beyondTolerance;
  private final List<String> nodes;
  private final List<String> logNodes;
  private final Set<String> forgetful;
  private final Map<String, Map<Long, byte[]>> backups = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  private long endsAt;

  /** With {@code beyondTolerance} any log node may lose its disk, and not just one of a group. */
  public Faults(World world, RunSpec spec, Machines machines, boolean beyondTolerance) {
    this.world = world;
    this.machines = machines;
    this.beyondTolerance = beyondTolerance;
    nodes = Specs.nodes(spec);
    logNodes = spec.logGroups().stream().flatMap(List::stream).toList();
    forgetful =
        beyondTolerance
            ? Set.copyOf(logNodes)
            : spec.logGroups().stream().map(this::oneOf).collect(Collectors.toSet());
  }

  /** Plans faults that begin within this time from now. */
  public void plan(long millis) {
    world.disturb(world.chance(0.5) ? 0 : 0.02, world.chance(0.5) ? 0 : 0.02);
    for (String node : logNodes) {
      world.after(world.nanosBetween(0, millis), () -> backups.put(node, backup(node)));
    }
    long last = millis * World.MILLISECOND;
    long at = 0;
    for (int left = world.random().nextInt(MAX_FAULTS); left >= 0; left--) {
      // Trouble that follows trouble at once finds the most.
      at =
          at > 0 && world.chance(0.4)
              ? at + world.nanosBetween(0, 30)
              : world.nanosBetween(0, millis);
      long lasts = world.nanosBetween(1, world.chance(0.3) ? 200 : MAX_FAULT_MILLIS);
      world.after(at, () -> strike(lasts));
      last = Math.max(last, at + lasts);
    }
    world.after(last, () -> world.disturb(0, 0));
    endsAt = world.nowNanos() + last;
  }

  public long endsAt() {
    return endsAt;
  }

  /** What has struck so far, for the message of a failure. */
  public String story() {
    return String.join("\n", story);
  }

  private void strike(long lasts) {
    String node = oneOf(nodes);
    String logNode = oneOf(logNodes);
    switch (world.random().nextInt(10)) {
      case 0, 1 -> kill(node, lasts);
      case 2, 3 -> pause(node, lasts);
      case 4 -> partition(lasts);
      case 5 -> cutOneWay(node, lasts);
      case 6 -> tear(logNode, lasts);
      case 7 -> fill(logNode, lasts);
      default -> loseDisk(oneOf(logNodes.stream().filter(forgetful::contains).toList()), lasts);
    }
  }

  public void kill(String node, long lasts) {
    tell("kill " + node, lasts);
    world.node(node).kill();
    if (world.chance(0.2)) {
      machines.forget(node);
    }
    restartAfter(node, lasts);
  }

  public void pause(String node, long lasts) {
    tell("pause " + node, lasts);
    SimNode process = world.node(node);
    process.pause();
    world.after(lasts, process::resume);
  }

  private void partition(long lasts) {
    List<String> everyone = new ArrayList<>(nodes);
    everyone.add(SimStore.NAME);
    List<String> side = everyone.stream().filter(node -> world.chance(1.0 / 3)).toList();
    tell("partition " + side, lasts);
    everyone.removeAll(side);
    for (String inside : side) {
      for (String outside : everyone) {
        cut(inside, outside, lasts);
        cut(outside, inside, lasts);
      }
    }
  }

  private void cutOneWay(String node, long lasts) {
    String peer = world.chance(0.5) ? SimStore.NAME : oneOf(nodes);
    boolean outward = world.chance(0.5);
    tell("cut " + node + (outward ? " to " : " from ") + peer, lasts);
    cut(outward ? node : peer, outward ? peer : node, lasts);
  }

  private void tear(String node, long lasts) {
    tell("tear a write of " + node, lasts);
    SimDisk disk = machines.disk(node);
    disk.tearNextWrite(() -> world.node(node).kill());
    world.after(lasts, () -> disk.tearNextWrite(null));
    restartAfter(node, lasts);
  }

  private void fill(String node, long lasts) {
    tell("fill the disk of " + node, lasts);
    machines.disk(node).setFull(true);
    world.after(lasts, () -> machines.disk(node).setFull(false));
  }

  private void loseDisk(String node, long lasts) {
    if (!beyondTolerance && !machines.everyDiskHasBegun()) {
      kill(node, lasts);
      return;
    }
    boolean old = backups.containsKey(node) && world.chance(0.5);
    tell((old ? "put back an old disk in " : "wipe ") + node, lasts);
    world.mark(old ? "old disk" : "empty disk");
    world.node(node).kill();
    machines.disk(node).restore(old ? backups.get(node) : Map.of());
    machines.forget(node);
    restartAfter(node, lasts);
  }

  private void restartAfter(String node, long lasts) {
    world.after(
        lasts,
        () -> {
          if (!world.node(node).isAlive()) {
            machines.boot(node);
          }
        });
  }

  private void cut(String from, String to, long lasts) {
    world.cut(from, to);
    world.after(lasts, () -> world.heal(from, to));
  }

  private Map<Long, byte[]> backup(String node) {
    return machines.disk(node).backup();
  }

  private String oneOf(List<String> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  public void tell(String fault, long lasts) {
    story.add(
        "at %d ms for %d ms: %s"
            .formatted(world.nowNanos() / World.MILLISECOND, lasts / World.MILLISECOND, fault));
  }
}
