package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.refstore.feed.Numbers;
import io.ledgerwatch.refstore.storage.IncomingCommit.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The mistakes in delivering a stream. */
final class StreamBugs {
  /** Among 200 million rows, two of this many commits almost surely share one. */
  private static final int MAX_REMEMBERED = 50_000;

  private StreamBugs() {}

  /** Recent commits, by the rows of their legs. */
  private static final class Recent {
    private final Map<Long, IncomingCommit> lastWriter = new HashMap<>();
    private final List<IncomingCommit> commits = new ArrayList<>();

    /** The last commit that gave another value to a leg of this one. */
    @Nullable IncomingCommit rivalOf(IncomingCommit commit) {
      for (Map.Entry<Long, Value> leg : commit.legs()) {
        IncomingCommit earlier = lastWriter.get(leg.getKey());
        Value value = earlier == null ? null : earlier.writes.get(leg.getKey());
        if (value != null && !value.same(leg.getValue())) {
          return earlier;
        }
      }
      return null;
    }

    void add(IncomingCommit commit) {
      commits.add(commit);
      commit.legs().forEach(leg -> lastWriter.put(leg.getKey(), commit));
    }

    boolean isFull() {
      return commits.size() >= MAX_REMEMBERED;
    }

    void drain(Consumer<IncomingCommit> next) {
      commits.forEach(next);
      commits.clear();
      lastWriter.clear();
    }
  }

  /** Applies an old commit again, just after a newer one to the same row and under its version. */
  static final class Duplicated extends SingleCommitBug {
    private final Recent recent = new Recent();

    Duplicated(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      IncomingCommit old = due ? recent.rivalOf(commit) : null;
      if (old != null || recent.isFull()) {
        recent.drain(forgotten -> {});
      }
      if (old == null && commit.writes.size() > 1) {
        IncomingCommit copy = new IncomingCommit(commit.version);
        copy.writes = new LinkedHashMap<>(commit.writes);
        recent.add(copy);
      } else if (old != null) {
        commit.writes.putAll(old.writes);
        strike(commit, old.writes.keySet());
      }
      next.accept(commit);
    }
  }

  /** Passes a commit's numbers through a double, as a stream that goes through JSON may. */
  static final class Rounded extends SingleCommitBug {
    Rounded(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      List<Long> changed = new ArrayList<>();
      for (Map.Entry<Long, Value> leg : commit.legs()) {
        long number = leg.getValue().number();
        long rounded = (long) (double) number;
        if (due && rounded != number) {
          commit.writes.put(leg.getKey(), Value.of(Numbers.text(rounded)));
          changed.add(leg.getKey());
        }
      }
      if (!changed.isEmpty()) {
        strike(commit, changed);
      }
      next.accept(commit);
    }
  }

  /**
   * Applies two commits to one row each under the other's version. To find such a pair it holds the
   * stream back, but never past a heartbeat, so a stream that falls idle is not stuck.
   */
  static final class Reordered extends SingleCommitBug {
    private final Recent held = new Recent();

    Reordered(Order order) {
      super(order);
    }

    @Override
    void act(IncomingCommit commit, boolean due, Consumer<IncomingCommit> next) {
      IncomingCommit earlier = due ? held.rivalOf(commit) : null;
      held.add(commit);
      if (earlier != null) {
        Map<Long, Value> writes = earlier.writes;
        earlier.writes = commit.writes;
        commit.writes = writes;
        strike(earlier, writes.keySet());
      }
      if (earlier != null || commit.flushes || held.isFull()) {
        held.drain(next);
      }
    }
  }
}
