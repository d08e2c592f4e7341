package io.ledgerwatch.refstore.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Commit groups and two shards, under lost and late messages and changes of leader. Raft is taken
 * as given: a deposed leader goes on acting, and commits nothing.
 */
final class ModelTier {
  private static final int GROUPS = 3;
  private static final int KEYS = 4;
  private static final int STEPS = 400;

  /** The rule that is left out. */
  enum Without {
    NOTHING,
    /** The resolver answers with a grant only once its own group has committed that. */
    COMMITTED_GRANTS,
    /** It lists as open only grants that have committed. */
    COMMITTED_LISTS,
    /** A new resolver refuses every stamp from before its term. */
    HORIZON,
    /** A carrier logs an empty entry for each open grant whose rows it does not have. */
    VOIDS,
    /** A carrier asks even when it has nothing to commit. */
    IDLE_ASKS,
    /** A carrier settles only what its group has committed. */
    COMMITTED_SETTLEMENTS,
    /** A client is answered only once the carrier's group has committed the rows. */
    COMMITTED_ROWS,
    /** A shard applies an entry only right after the one that it follows. */
    NO_GAPS
  }

  /** A promise that was broken. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }

  private record Write(int id, int key, long stamp) {}

  /** In group 0, a grant or its settlement. In any other, a version's write, or null for none. */
  private record Entry(int group, long version, boolean settles, Write write) {}

  private record Proposed(Entry entry, Runnable then) {}

  private final long seed;
  private final Without without;
  private final SplittableRandom random;
  private final List<List<Entry>> logs = new ArrayList<>();
  private final List<List<Leader>> leaders = new ArrayList<>();
  private final List<Runnable> messages = new ArrayList<>();
  private final List<Shard> shards = List.of(new Shard(), new Shard());
  private final Map<Long, Write> acknowledged = new HashMap<>();
  private int writes;

  ModelTier(long seed, Without without) {
    this.seed = seed;
    this.without = without;
    random = new SplittableRandom(seed);
    for (int group = 0; group < GROUPS; group++) {
      logs.add(new ArrayList<>());
      leaders.add(new ArrayList<>(List.of(new Leader(group))));
    }
  }

  /** Plays one schedule, lets the tier recover, and returns how many grants were void. */
  long play() {
    for (int step = 0; step < STEPS; step++) {
      step();
    }
    leaders.forEach(all -> all.subList(1, all.size()).clear());
    for (int round = 0; round < 4; round++) {
      recover();
    }
    Shard first = shards.get(0);
    require(first.applied.equals(shards.get(1).applied), "the shards differ");
    require(first.position >= end(logs.get(0)), "the shards stall");
    acknowledged.forEach(
        (version, write) -> require(write.equals(first.applied.get(version)), "a commit is lost"));
    return first.position - first.applied.size();
  }

  private void step() {
    int group = random.nextInt(GROUPS);
    Leader carrier = anyLeader(1 + random.nextInt(GROUPS - 1));
    Shard shard = shards.get(random.nextInt(shards.size()));
    int draw = random.nextInt(100);
    if (draw < 15) {
      carrier.ask(new Write(++writes, random.nextInt(KEYS), shard.position));
    } else if (draw < 20) {
      carrier.askIdly();
    } else if (draw < 23) {
      carrier.asking = null;
    } else if (draw < 26) {
      elect(group);
    } else if (draw < 50) {
      leader(group).commitOne();
    } else if (draw < 70) {
      shard.pull(carrier.group);
    } else if (!messages.isEmpty()) {
      Runnable message = messages.remove(random.nextInt(messages.size()));
      if (draw < 98) {
        message.run();
      }
    }
  }

  private void recover() {
    for (int group = 1; group < GROUPS; group++) {
      leader(group).asking = null;
      leader(group).askIdly();
    }
    do {
      while (!messages.isEmpty()) {
        messages.remove(0).run();
      }
    } while (IntStream.range(0, GROUPS).anyMatch(group -> leader(group).commitOne()));
    shards.forEach(shard -> IntStream.range(1, GROUPS).forEach(shard::pull));
  }

  /** Some of what the old leader proposed may commit without its knowing. */
  private void elect(int group) {
    Queue<Proposed> proposed = leader(group).proposed;
    while (!proposed.isEmpty() && random.nextBoolean()) {
      logs.get(group).add(proposed.remove().entry);
    }
    leaders.get(group).add(0, new Leader(group));
  }

  private Leader leader(int group) {
    return leaders.get(group).get(0);
  }

  private Leader anyLeader(int group) {
    List<Leader> all = leaders.get(group);
    return all.get(random.nextInt(5) == 0 ? Math.min(1, all.size() - 1) : 0);
  }

  private static long end(List<Entry> log) {
    return log.stream().mapToLong(Entry::version).max().orElse(0);
  }

  private static List<Long> open(List<Entry> log, int group) {
    List<Long> open = new ArrayList<>();
    for (Entry entry : log) {
      if (entry.group == group && entry.settles) {
        open.removeIf(version -> version <= entry.version);
      } else if (entry.group == group) {
        open.add(entry.version);
      }
    }
    return open;
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation(otherwise + ", with seed " + seed);
    }
  }

  /** One term of a group. That of group 0 resolves, and the others carry. */
  private final class Leader {
    final int group;
    final Queue<Proposed> proposed = new ArrayDeque<>();
    final List<Entry> committed;
    final List<Entry> assumed;
    final Map<Integer, Long> recent = new HashMap<>();
    final long horizon;
    Object asking;

    Leader(int group) {
      this.group = group;
      committed = new ArrayList<>(logs.get(group));
      assumed = new ArrayList<>(committed);
      horizon = without == Without.HORIZON ? 0 : end(committed);
    }

    void propose(Entry entry, Runnable then) {
      assumed.add(entry);
      proposed.add(new Proposed(entry, then));
    }

    boolean commitOne() {
      Proposed next = proposed.poll();
      if (next != null) {
        logs.get(group).add(next.entry);
        committed.add(next.entry);
        next.then.run();
      }
      return next != null;
    }

    void askIdly() {
      if (without != Without.IDLE_ASKS) {
        ask(null);
      }
    }

    void ask(Write write) {
      if (asking == null) {
        Object call = new Object();
        asking = call;
        long logged = end(without == Without.COMMITTED_SETTLEMENTS ? assumed : committed);
        messages.add(() -> anyLeader(0).resolve(this, call, logged, write));
      }
    }

    void resolve(Leader carrier, Object call, long logged, Write write) {
      if (open(assumed, carrier.group).stream().anyMatch(version -> version <= logged)) {
        propose(new Entry(carrier.group, Math.min(logged, end(assumed)), true, null), () -> {});
      }
      boolean granted =
          write != null
              && write.stamp <= end(assumed)
              && write.stamp >= recent.getOrDefault(write.key, horizon);
      long version = granted ? end(assumed) + 1 : Long.MAX_VALUE;
      Runnable answer =
          () -> {
            List<Long> open =
                open(without == Without.COMMITTED_LISTS ? assumed : committed, carrier.group);
            messages.add(() -> carrier.answered(call, open, version, granted ? write : null));
          };
      boolean waits = granted && without != Without.COMMITTED_GRANTS;
      if (granted) {
        recent.put(write.key, version);
        propose(new Entry(carrier.group, version, false, null), waits ? answer : () -> {});
      }
      if (!waits) {
        answer.run();
      }
    }

    void answered(Object call, List<Long> open, long version, Write write) {
      if (!call.equals(asking)) {
        return;
      }
      asking = null;
      for (long other : open) {
        if (other > end(assumed) && other < version && without != Without.VOIDS) {
          propose(new Entry(group, other, false, null), () -> {});
        }
      }
      if (write != null) {
        Runnable reply = () -> acknowledged.put(version, write);
        propose(new Entry(group, version, false, write), reply);
        if (without == Without.COMMITTED_ROWS) {
          reply.run();
        }
      }
    }
  }

  private final class Shard {
    final TreeMap<Long, Write> waiting = new TreeMap<>();
    final Map<Long, Write> applied = new HashMap<>();
    final Map<Integer, Long> writtenAt = new HashMap<>();
    long position;

    void pull(int group) {
      logs.get(group).forEach(entry -> waiting.put(entry.version, entry.write));
      waiting.headMap(position, true).clear();
      while (!waiting.isEmpty()
          && (waiting.firstKey() == position + 1 || without == Without.NO_GAPS)) {
        position = waiting.firstKey();
        Write write = waiting.remove(position);
        if (write != null) {
          require(writtenAt.getOrDefault(write.key, 0L) <= write.stamp, "an update is lost");
          writtenAt.put(write.key, position);
          applied.put(position, write);
        }
      }
    }
  }
}
