package io.ledgerwatch.harness.sim.engine;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A machine with one core, through which every message passes in turn. It counts what it carries.
 * The costs are those of small virtual machines whose network is a tunnel on that same core.
 */
public final class Machine {
  /** A call is two messages at each end. */
  private static final long MESSAGE_NANOS = 45_000;

  /** The tunnel takes 3, and reading or writing the message the rest. */
  private static final long BYTE_NANOS = 25;

  /**
   * For each byte of facts that arrives: to parse and merge it, and to hash and save the result.
   */
  private static final long MERGE_NANOS = 300;

  private static final byte[] FACTS = "\"facts\":{".getBytes(StandardCharsets.US_ASCII);

  /** A tunnel that has been idle this long is set up again before it carries anything. */
  private static final long COOLING_NANOS = 30_000 * World.MILLISECOND;

  /** Calls made or answered, and their bytes in both directions. */
  record Traffic(long calls, long bytes) {
    static final Traffic NONE = new Traffic(0, 0);

    Traffic plus(Traffic other) {
      return new Traffic(calls + other.calls, bytes + other.bytes);
    }
  }

  private static final class Tunnel {
    long readyAt;
    long usedAt = -COOLING_NANOS;
  }

  private final World world;
  private final long coldMillis;
  private final Map<String, Tunnel> tunnels = new HashMap<>();
  private final Map<String, Traffic> traffic = new HashMap<>();
  private int slowdown = 1;
  private long busyUntil;
  private long busyNanos;
  private long mergedBytes;

  /** The first message to a peer waits for up to {@code coldMillis}. */
  public Machine(World world, long coldMillis) {
    this.world = world;
    this.coldMillis = coldMillis;
  }

  /** From now on everything costs this many times as much. */
  public void slowDown(int factor) {
    slowdown = factor;
  }

  /** Starts the counts anew. */
  public void reset() {
    traffic.clear();
    busyNanos = 0;
    mergedBytes = 0;
  }

  Map<String, Traffic> traffic() {
    return new TreeMap<>(traffic);
  }

  Traffic total() {
    return traffic.values().stream().reduce(Traffic.NONE, Traffic::plus);
  }

  long mergedBytes() {
    return mergedBytes;
  }

  public long busyNanos() {
    return busyNanos;
  }

  /** Takes the core for some messages of a kind, of which {@code calls} begin a call. */
  void carry(String kind, int calls, int messages, long bytes, Runnable then) {
    traffic.merge(kind, new Traffic(calls, bytes), Traffic::plus);
    spend(slowdown * (messages * MESSAGE_NANOS + bytes * BYTE_NANOS), then);
  }

  /** Takes the core for the facts in a message that has arrived. */
  void merge(byte[] message, Runnable then) {
    int bytes = factBytes(message);
    if (bytes == 0) {
      then.run();
    } else {
      mergedBytes += bytes;
      spend(bytes * MERGE_NANOS, then);
    }
  }

  private static int factBytes(byte[] message) {
    for (int at = 0; at + FACTS.length < message.length; at++) {
      if (message[at] == '"'
          && Arrays.equals(message, at, at + FACTS.length, FACTS, 0, FACTS.length)) {
        int end = at + FACTS.length;
        for (int depth = 1; depth > 0; end++) {
          depth += message[end] == '{' ? 1 : message[end] == '}' ? -1 : 0;
        }
        return end - at;
      }
    }
    return 0;
  }

  private void spend(long nanos, Runnable then) {
    busyNanos += nanos;
    busyUntil = Math.max(busyUntil, world.nowNanos()) + nanos;
    world.after(busyUntil - world.nowNanos(), then);
  }

  /** Runs a task once the tunnel to a peer is up. The peer's reply needs no new one. */
  void reach(String peer, Runnable then) {
    long now = world.nowNanos();
    Tunnel tunnel = tunnels.computeIfAbsent(peer, first -> new Tunnel());
    if (coldMillis > 0 && now - tunnel.usedAt >= COOLING_NANOS) {
      tunnel.readyAt = now + world.nanosBetween(0, coldMillis);
    }
    tunnel.usedAt = now;
    if (tunnel.readyAt < now) {
      then.run();
    } else {
      world.after(tunnel.readyAt - now, then);
    }
  }
}
