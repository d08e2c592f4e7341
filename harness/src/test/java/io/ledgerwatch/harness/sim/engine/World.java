package io.ledgerwatch.harness.sim.engine;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The clock, the nodes and the paths between them. All chance comes from the seed. */
public final class World {
  public static final long MILLISECOND = 1_000_000;

  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimNode> nodes = new HashMap<>();
  private final Set<Path> cuts = new HashSet<>();
  private final Map<Path, Long> lastArrivals = new HashMap<>();
  private final Map<String, Integer> markers = new TreeMap<>();
  private final Map<String, Machine> machines = new HashMap<>();
  private final Set<String> isolated = new HashSet<>();
  private final Map<String, Long> delays = new HashMap<>();
  private long now;
  private long lastEvent;
  private double lostShare;
  private double lateShare;

  public World(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Starts a process, in place of any earlier one of that name. */
  public SimNode start(String name) {
    SimNode node = new SimNode(this, name);
    SimNode earlier = nodes.put(name, node);
    if (earlier != null) {
      earlier.kill();
    }
    return node;
  }

  /** The latest process of that name, or null. */
  public SimNode node(String name) {
    return nodes.get(name);
  }

  public long nowNanos() {
    return now;
  }

  public SplittableRandom random() {
    return random;
  }

  public boolean chance(double share) {
    return share > 0 && random.nextDouble() < share;
  }

  public long nanosBetween(long fromMillis, long toMillis) {
    return random.nextLong(fromMillis * MILLISECOND, toMillis * MILLISECOND);
  }

  /** Runs a task outside any node. */
  public void after(long nanos, Runnable task) {
    events.add(new Event(now + nanos, lastEvent++, task));
  }

  public void run(Duration time) {
    runUntil(() -> false, time);
  }

  /** Runs until the condition holds or the time is up, and says whether it holds. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long end = now + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().at() > end) {
        now = end;
        return false;
      }
      Event event = events.remove();
      now = event.at();
      event.task().run();
    }
    return true;
  }

  /** Silently drops what one node sends to another. */
  public void cut(String from, String to) {
    cuts.add(new Path(from, to));
  }

  public void heal(String from, String to) {
    cuts.remove(new Path(from, to));
  }

  /** Delays each message to and from a node. */
  public void slow(String node, long nanos) {
    delays.put(node, nanos);
  }

  long delay(String one, String other) {
    return one.equals(other)
        ? 0
        : Math.max(delays.getOrDefault(one, 0L), delays.getOrDefault(other, 0L));
  }

  /** Puts a node on the far side of a partition, or brings it back. */
  public void isolate(String node, boolean apart) {
    if (apart) {
      isolated.add(node);
    } else {
      isolated.remove(node);
    }
  }

  /** From now on the node's messages cost time on this machine. */
  public void place(String node, Machine machine) {
    machines.put(node, machine);
  }

  /** Null for a node whose messages cost nothing. */
  public Machine machine(String node) {
    return machines.get(node);
  }

  /** Sets the shares of messages that vanish, and that turn up seconds late and out of order. */
  public void disturb(double lost, double late) {
    lostShare = lost;
    lateShare = late;
  }

  /** Notes that a rare thing happened, so that a test can require that it did. */
  public void mark(String marker) {
    markers.merge(marker, 1, Integer::sum);
  }

  public Map<String, Integer> markers() {
    return markers;
  }

  /** Ends the run with a failure, from a place where a future might swallow an exception. */
  public void fail(AssertionError failure) {
    after(
        0,
        () -> {
          throw failure;
        });
  }

  /** Carries one message, unless it is lost. */
  void send(String from, String to, Runnable arrival) {
    Path path = new Path(from, to);
    boolean local = from.equals(to);
    boolean parted = isolated.contains(from) != isolated.contains(to);
    if (!local && (parted || cuts.contains(path) || chance(lostShare))) {
      return;
    }
    if (!local && chance(lateShare)) {
      after(nanosBetween(200, 6000), arrival);
      return;
    }
    long arrivesAt =
        lastArrivals.merge(
            path, now + delay(from, to) + random.nextLong(3 * MILLISECOND), Math::max);
    after(arrivesAt - now, arrival);
  }

  private record Path(String from, String to) {}

  private record Event(long at, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }
}
