package io.ledgerwatch.audit.join;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.capture.Weights;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The ledger check: every receipt in the history is a committed transfer of the log, once, and
 * every committed transfer is in the history by the first heartbeat that was sent after it was
 * known. Windows go by their heartbeats' ordinals, and are given in order. Used on one thread.
 */
public final class Join {
  private static final int MAX_SUSPECTS = 16;
  private static final int MAX_WINDOWS = 32;
  private static final int MAX_SETTLED = 100_000;

  /** A receipt this far beyond all that is known of its stream gets no room, and is suspect. */
  private static final long MAX_LEAP = 1 << 18;

  /** A log node that was away may list a stream that has retired, so it is remembered this long. */
  private static final long RETIRED_WINDOWS = 2400;

  /**
   * Where a stream stands at a heartbeat.
   *
   * @param sequence every transfer below it is verified
   * @param shown the words of a bit set: which later ones come before the heartbeat
   */
  @SuppressWarnings("ArrayRecordComponent") // It is saved and loaded, never compared.
  public record Floor(long sequence, long[] shown) {
    public static final Floor NEW = new Floor(0, new long[0]);
  }

  /**
   * All that is needed to carry a join on from a heartbeat.
   *
   * @param retired for each stream that the log has let go, the window in which it did
   * @param weight the {@link Weights} of all balances, as the transfers so far should have left
   *     them
   * @param slots what they have made of the slots
   */
  public record State(
      Map<Long, Floor> streams,
      Map<Long, Long> retired,
      long transfers,
      long weight,
      SlotSum slots) {

    public State(Map<Long, Floor> streams, Map<Long, Long> retired, long transfers, long weight) {
      this(streams, retired, transfers, weight, SlotSum.ZERO);
    }

    public static State opening(long weight) {
      return new State(Map.of(), Map.of(), 0, weight);
    }

    /** The part of some streams. The totals cannot be split, so one part must be given them all. */
    public State of(LongPredicate some, boolean withTotals) {
      Map<Long, Floor> open = new TreeMap<>(streams);
      Map<Long, Long> gone = new TreeMap<>(retired);
      Stream.of(open, gone).forEach(map -> map.keySet().removeIf(stream -> !some.test(stream)));
      return withTotals
          ? new State(open, gone, transfers, weight, slots)
          : new State(open, gone, 0, 0);
    }

    /** Adds the part of other streams, at the same heartbeat. */
    public State plus(State other) {
      Map<Long, Floor> open = new TreeMap<>(streams);
      Map<Long, Long> gone = new TreeMap<>(retired);
      open.putAll(other.streams);
      gone.putAll(other.retired);
      return new State(
          open,
          gone,
          transfers + other.transfers,
          Weights.plus(weight, other.weight),
          slots.plus(other.slots));
    }

    /** For each stream, the sequence number below which the log may be trimmed. */
    public Map<Long, Long> floors() {
      Map<Long, Long> floors = new HashMap<>();
      streams.forEach((stream, floor) -> floors.put(stream, floor.sequence()));
      return floors;
    }
  }

  /** A transfer, and where a copy showed it. */
  public record Shown(TransferId id, long position) {}

  /** How many intents each stream had, at some time after a window's heartbeat. */
  private record Ends(long window, Map<Long, Long> intents) {}

  private final Workload workload;
  private final long hashKey;
  private final Long2ObjectHashMap<StreamJoin> streams = new Long2ObjectHashMap<>();
  private final Map<Long, Long> retired;
  private final Rings rings;
  private final Deque<Ends> ends = new ArrayDeque<>();
  private final Map<Long, TreeMap<Long, Set<TransferId>>> suspects = new HashMap<>();
  private final List<Shown> settled = new ArrayList<>();
  private final StreamJoin.Listener listener = new Notes();
  private long transfers;
  private long weight;
  private long joined;
  private long cleared;
  private long gap;
  private boolean overtaken;
  private List<TransferId> overdue = List.of();

  public Join(Bank bank, int ring, long window, State from) {
    workload = new Workload(bank);
    hashKey = Hash.key(bank.seed());
    from.streams()
        .forEach((stream, floor) -> streams.put(stream, new StreamJoin(stream, floor, listener)));
    retired = new HashMap<>(from.retired());
    rings = new Rings(hashKey, ring, from);
    transfers = from.transfers();
    weight = from.weight();
    joined = window;
    cleared = window;
  }

  /** The last window whose receipts it has been given. */
  public long joined() {
    return joined;
  }

  /** The last window through which every transfer that can have committed is accounted for. */
  public long cleared() {
    return cleared;
  }

  /** The question for {@link IntentLogReader#outcomes}. */
  public Map<Long, Long> wanted() {
    Map<Long, Long> from = byStream(StreamJoin::firm);
    retired.keySet().forEach(stream -> from.put(stream, Long.MAX_VALUE));
    return from;
  }

  /** For each stream, the sequence number below which every outcome is known. */
  public Map<Long, Long> decided() {
    return byStream(StreamJoin::decided);
  }

  /** For the first windows that have any, the first few receipts that the log contradicts. */
  public Map<Long, List<Shown>> suspects() {
    Map<Long, List<Shown>> first = new TreeMap<>();
    for (long window : suspects.keySet().stream().sorted().limit(MAX_WINDOWS).toList()) {
      List<Shown> its = first.computeIfAbsent(window, none -> new ArrayList<>());
      Objects.requireNonNull(suspects.get(window))
          .forEach((position, ids) -> ids.forEach(id -> its.add(new Shown(id, position))));
    }
    return first;
  }

  /** Some committed transfers that were due by the last window, and are in none. */
  public List<TransferId> overdue() {
    return overdue;
  }

  /** The transfers that were settled with no reply, less so many that are known already. */
  public List<Shown> settled(int known) {
    return List.copyOf(settled.subList(known, settled.size()));
  }

  /** The state at the last window, unless the transfers of a gap are still being worked out. */
  public Optional<State> save() {
    Map<Long, Floor> floors = new TreeMap<>();
    streams.forEach((stream, join) -> floors.put(stream, join.save()));
    retired.values().removeIf(window -> window < joined - RETIRED_WINDOWS);
    return gap > cleared
        ? Optional.empty()
        : Optional.of(new State(floors, new TreeMap<>(retired), transfers, weight, rings.sum()));
  }

  /**
   * Takes the log's answer.
   *
   * @param window the last whose heartbeat had been acknowledged when the question was asked
   * @param poll this answer's number; each is higher than the one before
   */
  public void take(IntentLogReader.Page page, long window, int poll) {
    Map<Long, Long> intentsOf = new HashMap<>();
    for (IntentLogReader.Outcomes outcomes : page.streams()) {
      long id = outcomes.stream();
      if (!retired.containsKey(id) && (page.whole() || streams.containsKey(id))) {
        StreamJoin stream = stream(id);
        // Another leader has verified more, and its progress will replace this join.
        overtaken |= outcomes.first() > stream.firm();
        if (!overtaken) {
          stream.take(outcomes, poll);
          intentsOf.put(id, outcomes.first() + outcomes.states().length);
        }
      }
    }
    if (page.whole() && !overtaken) {
      for (StreamJoin stream : List.copyOf(streams.values())) {
        long logEnd = intentsOf.getOrDefault(stream.stream, 0L);
        stream.forgetFrom(logEnd);
        stream.endsAt(logEnd, window);
        if (!intentsOf.containsKey(stream.stream) && stream.floor() == stream.end()) {
          streams.remove(stream.stream);
          rings.retire(stream.stream);
          // A stream with no intent yet may just be opening, so it does not count as retired.
          if (stream.end() > 0) {
            retired.put(stream.stream, joined);
          }
        }
      }
      // An intent that this page lacks was never recorded, so it never reached the store.
      ends.forEach(
          earlier ->
              earlier.intents.replaceAll(
                  (id, end) -> Math.min(end, intentsOf.getOrDefault(id, 0L))));
      if (window > (ends.isEmpty() ? cleared : ends.getLast().window)) {
        ends.add(new Ends(window, intentsOf));
      }
    }
    clear();
  }

  /**
   * Takes the receipts up to a window's heartbeat.
   *
   * @param duePoll the last answer of the log that had been taken before that heartbeat was sent
   * @param numbered whether the positions are the ones that replies give
   */
  public void show(long window, int duePoll, List<Receipts> pieces, boolean numbered) {
    long leap = MAX_LEAP + pieces.stream().mapToLong(Receipts::size).sum();
    for (Receipts receipts : pieces) {
      for (int i = 0; i < receipts.size(); i++) {
        long id = receipts.streams().get(i);
        StreamJoin stream = streams.get(id);
        stream = stream != null || retired.containsKey(id) ? stream : stream(id);
        long sequence = receipts.sequences().get(i);
        long position = receipts.positions().get(i);
        if (stream == null || sequence > stream.end() + leap) {
          listener.contradiction(receipts.id(i), window, position);
        } else {
          stream.show(sequence, window, position, (int) receipts.digests().get(i), numbered);
          rings.commit(id, sequence);
        }
      }
      transfers += receipts.size();
      weight = Weights.plus(weight, receipts.moved());
    }
    joined = window;
    findOverdue(duePoll);
    clear();
  }

  /**
   * Passes over windows of which no copy has the history. The committed transfers that can have
   * been in them, and that no later window shows, are taken to be there. The next snapshot tests
   * that.
   */
  public void skip(long window) {
    joined = window;
    gap = window;
  }

  private void findOverdue(int duePoll) {
    Ends gapEnds =
        gap <= cleared
            ? null
            : ends.stream().filter(one -> one.window >= gap).findFirst().orElse(null);
    if (overtaken || (gap > cleared && gapEnds == null)) {
      return;
    }
    List<TransferId> found = new ArrayList<>();
    for (StreamJoin stream : streams.values()) {
      long gapEnd = gapEnds == null ? 0 : gapEnds.intents.getOrDefault(stream.stream, 0L);
      int room = found.size() + MAX_SUSPECTS;
      for (long sequence : stream.overdue(duePoll).toArray()) {
        if (sequence < gapEnd) {
          stream.assume(sequence);
          rings.commit(stream.stream, sequence);
          transfers++;
          weight = Weights.move(weight, hashKey, workload.draw(stream.stream, sequence));
        } else if (found.size() < room) {
          found.add(new TransferId(stream.stream, sequence));
        }
      }
    }
    overdue = found;
  }

  private void clear() {
    streams.values().forEach(StreamJoin::raiseFloor);
    while (!overtaken && !ends.isEmpty() && isAccountedFor(ends.element())) {
      // Receipts can come after the log's answer, and no window is cleared before they are held
      // against it.
      Ends known = ends.element();
      streams
          .values()
          .forEach(
              stream -> stream.endsAt(known.intents.getOrDefault(stream.stream, 0L), known.window));
      cleared = Math.max(cleared, Math.min(joined, ends.element().window));
      if (ends.element().window > joined) {
        break;
      }
      ends.remove();
    }
  }

  private boolean isAccountedFor(Ends some) {
    return some.intents.entrySet().stream()
        .allMatch(
            end -> {
              StreamJoin stream = streams.get(end.getKey());
              return stream == null || stream.floor() >= end.getValue();
            });
  }

  private StreamJoin stream(long id) {
    return streams.computeIfAbsent(id, (long none) -> new StreamJoin(id, Floor.NEW, listener));
  }

  private Map<Long, Long> byStream(ToLongFunction<StreamJoin> value) {
    Map<Long, Long> all = new HashMap<>();
    streams.forEach((stream, join) -> all.put(stream, value.applyAsLong(join)));
    return all;
  }

  private final class Notes implements StreamJoin.Listener {
    @Override
    public void contradiction(TransferId id, long window, long position) {
      TreeMap<Long, Set<TransferId>> byPosition =
          suspects.computeIfAbsent(window, none -> new TreeMap<>());
      Set<TransferId> ids = byPosition.computeIfAbsent(position, none -> new LinkedHashSet<>());
      if (ids.size() < MAX_SUSPECTS) {
        ids.add(id);
      }
      if (byPosition.size() > MAX_SUSPECTS) {
        byPosition.pollLastEntry();
      }
    }

    @Override
    public void settledAt(TransferId id, long position) {
      if (settled.size() < MAX_SETTLED) {
        settled.add(new Shown(id, position));
      }
    }
  }
}
