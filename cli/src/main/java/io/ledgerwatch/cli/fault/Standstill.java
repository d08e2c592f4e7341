package io.ledgerwatch.cli.fault;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Tells whether one of some members has fallen silent, or has stopped taking commits. Heartbeats
 * are committed several times a second, so a member that reaches its peers never stands still.
 */
final class Standstill implements BooleanSupplier {
  private final MemberProbe store;
  private final List<String> members;
  private final Duration length;
  private final Map<String, Sight> firstSights = new HashMap<>();

  private record Sight(long version, long nanos) {}

  /** {@code length} is how long a member must stay at one version. */
  Standstill(MemberProbe store, List<String> members, Duration length) {
    this.store = store;
    this.members = members;
    this.length = length;
  }

  @Override
  public boolean getAsBoolean() {
    return members.stream().anyMatch(this::standsStill);
  }

  private boolean standsStill(String member) {
    long asked = System.nanoTime();
    Optional<Long> newest = store.newest(member);
    if (newest.isEmpty()) {
      return true;
    }
    Sight first =
        firstSights.merge(
            member,
            new Sight(newest.get(), System.nanoTime()),
            (old, now) -> old.version == now.version ? old : now);
    return asked - first.nanos >= length.toNanos();
  }
}
