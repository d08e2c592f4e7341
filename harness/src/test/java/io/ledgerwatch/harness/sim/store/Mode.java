package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.harness.sim.engine.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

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
  SHARDS,
  /** The follower has neither history nor old reads, so it borrows a member's history. */
  BORROWED,
  /** Nor does it promise to apply commits whole, so its rows are judged one by one. */
  ROW_BY_ROW;

  /** Those that any seed may draw. A negative one adds the others: see {@link #withABorrower}. */
  public static final List<Mode> USUAL = List.copyOf(EnumSet.range(SHARED_POSITIONS, SHARDS));

  /** No mode, one alone or several together, as far as the audit accepts them. */
  public static Set<Mode> draw(World world) {
    Set<Mode> modes = EnumSet.noneOf(Mode.class);
    if (world.chance(0.5)) {
      USUAL.stream().filter(mode -> world.chance(0.4)).forEach(modes::add);
    } else if (world.chance(0.8)) {
      modes.add(USUAL.get(world.random().nextInt(USUAL.size())));
    }
    if (modes.contains(NO_OLD_READS)) {
      modes.remove(NO_HISTORY);
    }
    return modes;
  }

  /** The same, beside a follower with borrowed history, which the members must have to lend. */
  public static Set<Mode> withABorrower(World world) {
    Set<Mode> modes = draw(world);
    modes.remove(NO_HISTORY);
    modes.addAll(List.of(DOWNSTREAM, BORROWED));
    if (world.chance(0.4)) {
      modes.add(ROW_BY_ROW);
    }
    return modes;
  }
}
