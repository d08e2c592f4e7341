package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Heartbeat;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * How far each member's history was seen to agree with another copy's. A new leader reads all that
 * is unverified again, but a member that has gone back since no longer shows it.
 *
 * @param lives for the members' latest life and tail tokens, a heartbeat's ordinal from when each
 *     was first seen
 */
public record Shown(Map<String, Through> members, Map<String, Long> lives) implements Part<Shown> {
  public static final Shown NONE = new Shown(Map.of(), Map.of());

  private static final int MAX_LIVES = 64;

  private static final BinaryOperator<Through> LATER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(Through::ordinal)
              .thenComparingLong(one -> one.heartbeat.nonce())
              .thenComparingLong(Through::position));

  /** A heartbeat, with its position on the members. */
  public record Through(Heartbeat heartbeat, long position) {
    public long ordinal() {
      return heartbeat.ordinal();
    }
  }

  @Override
  public Shown merge(Shown other) {
    Map<String, Through> both = new TreeMap<>(members);
    other.members.forEach((member, its) -> both.merge(member, its, LATER));
    Map<String, Long> began = new TreeMap<>(lives);
    other.lives.forEach((life, ordinal) -> began.merge(life, ordinal, Math::min));
    while (began.size() > MAX_LIVES) {
      began.remove(Collections.min(began.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    return new Shown(both, began);
  }
}
