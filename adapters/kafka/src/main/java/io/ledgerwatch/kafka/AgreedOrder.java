package io.ledgerwatch.kafka;

import io.ledgerwatch.api.Changes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The order of a MySQL group, which is that of its GTIDs. A member writes commits with no row in
 * common to its binlog in any order, and the topic has that member's. Each primary takes its
 * numbers from a block of its own, so they jump up or down when the primary changes. The commits
 * keep their positions as a set: the nth in order gets that of the nth that was rebuilt.
 */
final class AgreedOrder implements StoreOrder {
  /**
   * A number may never come, as that of a change of view. It is given up after these heartbeats.
   */
  static final int BEATS_FOR_A_NUMBER = 40;

  /** Blocks overlap only by commits that were open together. */
  static final int BEATS_FOR_A_BLOCK = 8;

  /** Flow control keeps a member within about 25,000 commits, and a block has 100,000 or more. */
  private static final long REACH = 50_000;

  private final Deque<Block> blocks = new ArrayDeque<>();
  private final Deque<Long> positions = new ArrayDeque<>();

  /** By the positions that they come after. */
  private final Map<Long, String> offered = new HashMap<>();

  private String bookmark;
  private long given;
  private long lastNumber;
  private long furthest;
  private long beats;

  /** Before a run's first heartbeat, only its launcher writes. */
  private boolean concurrent;

  /** {@code beats} counts the heartbeats that came before it. */
  private record Held(long position, long beats, Changes rows) {}

  private static final class Block {
    final NavigableMap<Long, Held> waiting = new TreeMap<>();
    long beats;
    long latest;
    long given = -1;
  }

  AgreedOrder(String bookmark) {
    this.bookmark = bookmark;
    concurrent = !bookmark.isEmpty();
    if (concurrent) {
      Block block = new Block();
      lastNumber = Long.parseLong(bookmark.substring(bookmark.indexOf('\n') + 1));
      block.beats = -BEATS_FOR_A_BLOCK;
      block.latest = lastNumber;
      block.given = lastNumber;
      blocks.add(block);
    }
  }

  @Override
  public void add(SourceCommit commit, long position, Changes rows, Changes out) {
    Block block = blockOf(commit.order());
    block.latest = commit.order();
    block.waiting.put(commit.order(), new Held(position, beats, rows));
    positions.add(position);
    if (rows.size() == 1 && rows.keys().get(0) == Lane.HEARTBEAT) {
      beats++;
      concurrent = true;
    }
    for (Block due = due(); due != null; due = due()) {
      lastNumber = due.waiting.firstKey();
      due.given = lastNumber;
      give(due.waiting.pollFirstEntry().getValue(), out);
    }
  }

  @Override
  public long position() {
    return given;
  }

  @Override
  public String bookmark(String rebuilt) {
    if (positions.isEmpty()) {
      bookmark = rebuilt + "\n" + lastNumber;
    } else {
      offered.put(positions.getLast(), rebuilt);
    }
    return bookmark;
  }

  private Block blockOf(long number) {
    for (Iterator<Block> newestFirst = blocks.descendingIterator(); newestFirst.hasNext(); ) {
      Block block = newestFirst.next();
      if (Math.abs(number - block.latest) < REACH
          && number > block.given
          && !block.waiting.containsKey(number)) {
        return block;
      }
      if (isSettled(block)) {
        break;
      }
    }
    blocks.add(new Block());
    blocks.getLast().beats = beats;
    return blocks.getLast();
  }

  /** Whether its first number is known, and all earlier blocks have ended. */
  private boolean isSettled(Block block) {
    return !concurrent || beats - block.beats >= BEATS_FOR_A_BLOCK;
  }

  /** The block whose lowest commit need wait no longer. */
  private @Nullable Block due() {
    Block first = blocks.getFirst();
    boolean ended = blocks.size() > 1 && blocks.stream().skip(1).anyMatch(this::isSettled);
    Map.Entry<Long, Held> lowest = first.waiting.firstEntry();
    if (lowest == null) {
      return ended && blocks.remove(first) ? due() : null;
    }
    boolean next = first.given < 0 ? isSettled(first) : lowest.getKey() == first.given + 1;
    return next || ended || !concurrent || beats - lowest.getValue().beats >= BEATS_FOR_A_NUMBER
        ? first
        : null;
  }

  private void give(Held commit, Changes out) {
    given = positions.remove();
    Changes rows = commit.rows;
    for (int i = 0; i < rows.size(); i++) {
      out.add(
          rows.versions().get(i) - commit.position + given,
          rows.keys().get(i),
          rows.before().get(i),
          rows.after().get(i));
    }
    // A bookmark is of use only where no commit has moved across it.
    furthest = Math.max(furthest, commit.position);
    String here = offered.remove(given);
    bookmark = here != null && furthest == given ? here + "\n" + lastNumber : bookmark;
  }
}
