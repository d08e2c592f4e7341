package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.Gtid;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Holds back the commits of one origin, on a group's member, until those before them have come. One
 * thread uses it.
 *
 * <p>Numbers give the order only within a block. A new primary takes another block, and whenever a
 * member joins, the blocks are dealt out again from the lowest free number. So blocks are released
 * in the order in which the binlog first shows them.
 */
final class GroupSorter<T> {
  /** How long the last commits of a block may be logged after the first of the next. */
  private static final int BLOCK_PATIENCE_COMMITS = 500;

  private static final long BLOCK_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A longer time between two calls may have been a pause of this process. */
  private static final long LONGEST_STEP_NANOS = Duration.ofSeconds(1).toNanos();

  private final GroupNumbers numbers;
  private final boolean isGroupsName;
  private final LongSupplier nanoTime;
  private final Deque<Block> blocks = new ArrayDeque<>();
  private int size;

  /** The server that made the commit that came last, or 0. */
  private long maker;

  /** Whether a commit of another origin has come since the last of this one. */
  private boolean overtaken;

  private long waitedNanos;
  private long lookedAt;

  /** The commits that one server made in a row, with numbers near each other. */
  private final class Block {
    final NavigableMap<Long, T> held = new TreeMap<>();

    /** The number that came last. */
    long latest;

    /** The number that was released last, or -1. */
    long released = -1;

    /** Whether all of its commits have come. */
    boolean ended;

    Block(long latest) {
      this.latest = latest;
    }
  }

  /**
   * @param isGroupsName whether the origin is the group's present name. Another may be an earlier
   *     name, but it may also have a gap that is never filled
   * @param before the commits that came before this sorter's
   */
  GroupSorter(GroupNumbers numbers, boolean isGroupsName, GtidSet before, LongSupplier nanoTime) {
    this.numbers = numbers;
    this.isGroupsName = isGroupsName;
    this.nanoTime = nanoTime;
    Optional.ofNullable(before.intervals(numbers.origin()).lastEntry())
        .ifPresent(highest -> blocks.add(new Block(highest.getValue())));
  }

  /** Whether this server has taken over from another that made the group's commits. */
  boolean isNewPrimary(long server) {
    return isGroupsName && numbers.hasBlocks() && maker != 0 && maker != server;
  }

  void hold(long number, long server, T commit) {
    if (numbers.hasBlocks() && server != maker) {
      // A new primary writes only when it has applied every commit of the old one.
      blocks.forEach(block -> block.ended = true);
    }
    maker = server;
    overtaken = false;
    lookedAt = size == 0 ? nanoTime.getAsLong() : lookedAt;
    Block block = blockOf(number);
    block.latest = number;
    size += block.held.put(number, commit) == null ? 1 : 0;
  }

  /** A commit of another origin has come, which must not pass those that wait only for time. */
  void overtake() {
    overtaken = true;
  }

  int size() {
    return size;
  }

  /** Releases the commit that follows these, if it has come. */
  Optional<T> next(GtidSet released) {
    if (size == 0) {
      return Optional.empty();
    }
    long now = nanoTime.getAsLong();
    waitedNanos += Math.min(now - lookedAt, LONGEST_STEP_NANOS);
    lookedAt = now;
    while (blocks.getFirst().held.isEmpty()) {
      if (!blocks.getFirst().ended && isPatient()) {
        return Optional.empty();
      }
      blocks.removeFirst();
    }
    Block block = blocks.getFirst();
    long lowest = block.held.firstKey();
    long from =
        block.released >= 0
            ? block.released
            : Objects.requireNonNullElse(released.intervals(numbers.origin()).floorKey(lowest), 1L);
    long due = released.firstLacking(new Gtid(numbers.origin(), from));
    if (!block.held.containsKey(due) && awaits(block, due)) {
      return Optional.empty();
    }
    block.released = block.held.containsKey(due) ? due : lowest;
    waitedNanos = 0;
    size--;
    return Optional.ofNullable(block.held.remove(block.released));
  }

  private Block blockOf(long number) {
    for (Block block : blocks) {
      if (!block.ended
          && (!numbers.hasBlocks() || Math.abs(number - block.latest) < numbers.reach())) {
        return block;
      }
    }
    blocks.add(new Block(number));
    return blocks.getLast();
  }

  private boolean awaits(Block block, long due) {
    boolean mayBeAhead =
        blocks.size() == 1
            && block.held.firstKey() > due
            && block.held.lastKey() - due < numbers.reach();
    return !block.ended && (mayBeAhead ? isGroupsName || hasTime() : isPatient());
  }

  private boolean isPatient() {
    return size < BLOCK_PATIENCE_COMMITS && hasTime();
  }

  private boolean hasTime() {
    return !overtaken && waitedNanos < BLOCK_PATIENCE_NANOS;
  }
}
