package io.ledgerwatch.sql;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Tells whether an endpoint is spreading its clients over several servers right now. A connection
 * stays with one server, so only new connections show that. It is not thread-safe.
 */
final class BalancerWatch {
  private static final int REMEMBERED = 16;

  /** A failover changes the server once, and going back to the first server changes it twice. */
  private static final int CHANGES_OF_A_BALANCER = 3;

  /**
   * A change of server is kept in mind for so many turns, which take 3 s or more. They are counted,
   * so that the time does not run out while this process stands still.
   */
  private static final int TURNS_TO_SETTLE = 30;

  private static final long UNSURE_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long STEADY_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  private final LongSupplier nanoTime;

  /** The servers that the latest new connections reached, the oldest first. */
  private final List<String> servers = new ArrayList<>();

  private final Set<String> everReached = new HashSet<>();
  private long triedAt;
  private int turnsLeft;
  private boolean oneCameBack;

  BalancerWatch(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    triedAt = nanoTime.getAsLong();
  }

  /** Whether the caller should open a new connection now. Only one caller is told so. */
  boolean takeTurn() {
    boolean steady = servers.size() == REMEMBERED && changes() == 0 && !hasJustMoved();
    long now = nanoTime.getAsLong();
    boolean due = now - triedAt >= (steady ? STEADY_PERIOD_NANOS : UNSURE_PERIOD_NANOS);
    triedAt = due ? now : triedAt;
    if (due && hasJustMoved()) {
      turnsLeft--;
    }
    return due;
  }

  void reached(String server) {
    boolean known = !everReached.add(server);
    if (!servers.isEmpty() && !server.equals(servers.get(servers.size() - 1))) {
      oneCameBack = known || isWavering();
      turnsLeft = TURNS_TO_SETTLE;
    }
    servers.add(server);
    if (servers.size() > REMEMBERED) {
      servers.remove(0);
    }
  }

  void waver() {
    oneCameBack = true;
    turnsLeft = TURNS_TO_SETTLE;
  }

  boolean isBalancing() {
    return changes() >= CHANGES_OF_A_BALANCER;
  }

  /** Whether the endpoint has lately led to another server than before. */
  boolean hasJustMoved() {
    return turnsLeft > 0;
  }

  /** Whether it has lately led back to an earlier server, which no single restart explains. */
  boolean isWavering() {
    return isBalancing() || (oneCameBack && hasJustMoved());
  }

  private long changes() {
    return IntStream.range(1, servers.size())
        .filter(i -> !servers.get(i).equals(servers.get(i - 1)))
        .count();
  }
}
