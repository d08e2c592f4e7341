package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.harness.sim.World;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;

/** A liberty that a sound store may take. */
public enum Mode {
  /** The commits of a few dozen milliseconds share one position. */
  SHARED_POSITIONS,
  /** Each copy has positions of its own, and replies carry none. */
  OWN_POSITIONS,
  /** Positions are sparse, and are not used again after the store has gone back. */
  TIMESTAMPS,
  NO_OLD_READS,
  NO_HISTORY,
  /** The follower is fed by the members, and has positions of its own. */
  DOWNSTREAM,
  STALE_READS,
  /** The keys lie in two partitions. */
  SHARDS;

  /** No mode, one alone or several together, as far as the audit accepts them. */
  public static Set<Mode> draw(World world) {
    Set<Mode> modes = EnumSet.noneOf(Mode.class);
    if (world.chance(0.5)) {
      Stream.of(values()).filter(mode -> world.chance(0.4)).forEach(modes::add);
    } else if (world.chance(0.8)) {
      modes.add(values()[world.random().nextInt(values().length)]);
    }
    if (modes.contains(NO_OLD_READS)) {
      modes.remove(NO_HISTORY);
    }
    return modes;
  }
}
