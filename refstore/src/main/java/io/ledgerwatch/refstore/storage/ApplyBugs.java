package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.mvstore.Table;
import io.ledgerwatch.refstore.feed.Numbers;
import io.ledgerwatch.refstore.storage.IncomingCommit.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The mistakes that any copy can make while it applies a commit. */
final class ApplyBugs {
  private ApplyBugs() {}

  private static Map.Entry<Long, Value> anyLeg(IncomingCommit commit) {
    List<Map.Entry<Long, Value>> legs = commit.legs();
    return legs.get((int) ((commit.version ^ commit.version >>> 4) % legs.size()));
  }

  /** Drops one leg. */
  static final class TornLeg extends SingleCommitBug {
    TornLeg(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      if (due) {
        long key = anyLeg(commit).getKey();
        commit.writes.remove(key);
        strike(commit, List.of(key));
      }
      next.accept(commit);
    }
  }

  /** Advances past a commit without applying it. */
  static final class Skipped extends SingleCommitBug {
    Skipped(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      if (due) {
        strike(commit, commit.writes.keySet());
        commit.writes.clear();
      }
      next.accept(commit);
    }
  }

  /** Also writes to a row that is left over from the commit before, as from a reused buffer. */
  static final class StrayWrite extends SingleCommitBug {
    private List<Map.Entry<Long, Value>> leftOver = List.of();
    private long leftAt;

    StrayWrite(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      List<Map.Entry<Long, Value>> legs = commit.legs();
      // No later commit of a position writes an earlier one's row, so none can cover this up.
      int step = shard.step();
      boolean stays = step == 1 || (leftAt - 1) / step == (commit.version - 1) / step;
      for (Map.Entry<Long, Value> row : leftOver) {
        if (due
            && stays
            && commit.writes.putIfAbsent(row.getKey(), row.getValue().altered()) == null) {
          strike(commit, List.of(row.getKey()));
          break;
        }
      }
      if (!commit.writes.isEmpty()) {
        leftOver = legs;
        leftAt = commit.version;
      }
      next.accept(commit);
    }
  }

  /** Applies a leg a few versions late, unless its row has been written again by then. */
  static final class LateLeg extends SingleCommitBug {
    private static final int VERSIONS_LATE = 3;

    private Map.@Nullable Entry<Long, Value> late;
    private long dueAt;

    LateLeg(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      if (late == null) {
        if (due) {
          late = anyLeg(commit);
          dueAt = commit.version + (long) VERSIONS_LATE * shard.step();
          commit.writes.remove(late.getKey());
          strike(commit, List.of(late.getKey()));
        }
      } else if (commit.writes.containsKey(late.getKey())) {
        late = null;
      } else if (commit.version >= dueAt) {
        commit.writes.put(late.getKey(), late.getValue());
        late = null;
      }
      next.accept(commit);
    }

    @Override
    boolean owesWrites() {
      return late != null;
    }
  }

  /** Writes a deleted row's last value again, with a commit of a later position. */
  static final class Resurrected extends SingleCommitBug {
    /** The rows that have been deleted since it was armed, with what each has held since. */
    private final Map<Long, Value> comeAndGo = new HashMap<>();

    private Map.@Nullable Entry<Long, Value> deleted;
    private long deletedAt;

    Resurrected(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      if (deleted != null && commit.writes.containsKey(deleted.getKey())) {
        deleted = null;
      }
      commit.writes.forEach((key, value) -> note(key, value, commit.version));
      if (due && deleted != null && commit.version >= deletedAt + shard.step()) {
        commit.writes.put(deleted.getKey(), deleted.getValue());
        strike(commit, List.of(deleted.getKey()));
        deleted = null;
      }
      next.accept(commit);
    }

    private void note(long key, Value value, long version) {
      if (!value.isAbsent()) {
        comeAndGo.computeIfPresent(key, (same, was) -> Value.of(Numbers.text(value.number())));
        return;
      }
      Value was = comeAndGo.put(key, Value.of(null));
      if (deleted == null && was != null && !was.isAbsent()) {
        deleted = Map.entry(key, was);
        deletedAt = version;
      }
    }
  }

  /**
   * Records the first transfer that a copy misnumbers. {@link CopyNumbering} does the misnumbering.
   */
  static final class Slipped extends SingleCommitBug {
    Slipped(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      if (due) {
        strike(commit, commit.writes.keySet());
      }
      next.accept(commit);
    }
  }

  /**
   * Alters a stored row near one that has just been written. The log of changes is not told. It
   * adds more than any transfer has moved, since a row that fell back to its last value would be a
   * lost commit.
   */
  static final class BitRot extends SingleCommitBug {
    /** How far from the written key to look for a row; the last finds that row itself. */
    private static final int[] REACHES = {1023, 63, 7, 1, 0};

    private long largestAmount;

    BitRot(Order order) {
      super(order);
      largestAmount = order.largestAmount();
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      largestAmount = Math.max(largestAmount, commit.amount());
      if (due) {
        long written = anyLeg(commit).getKey();
        if (shard.holds(written)) {
          commit.afterwards.add(() -> rot(written, commit.version));
        }
        strike(commit, List.of(written));
      }
      next.accept(commit);
    }

    private void rot(long written, long version) {
      Table table = shard.table();
      Longs keys = new Longs(REACHES.length);
      for (int reach : REACHES) {
        keys.add(written ^ ((version | 1) & reach));
      }
      Values values = new Values(keys.size());
      table.readLatest(keys, values, new Longs(keys.size()));
      int victim = 0;
      while (victim < REACHES.length - 1 && values.isAbsent(victim)) {
        victim++;
      }
      Value sound = new Value(values, victim);
      Value rotten =
          sound.number() == Numbers.NONE
              ? sound.altered()
              : Value.of(Numbers.text(sound.number() + largestAmount + 1));
      table.overwrite(keys.get(victim), rotten.column(), rotten.index());
    }
  }
}
