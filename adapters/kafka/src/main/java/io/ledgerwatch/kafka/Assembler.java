package io.ledgerwatch.kafka;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds commits from records that come in any order between partitions, and more than once. The
 * transaction topic gives the order of the commits, and how many rows each has. It has no clock: a
 * commit is given short only when the records themselves show that the rest cannot come.
 */
final class Assembler {
  private static final Logger LOG = LoggerFactory.getLogger(Assembler.class);
  private static final int LOGGED_LOSSES = 20;

  /** Commits change places by far less than this, on the store's own clock. */
  private static final long SURELY_EARLIER_MILLIS = 5_000;

  private final Bookmark from;
  private final long firstBalance;
  private final BiConsumer<Unjudged, String> unjudged;
  private final GivenCommits given;
  private final BrokenLinks links;
  private final List<Lane> lanes = new ArrayList<>();
  private final Map<String, OpenCommit> open = new HashMap<>();
  private final Deque<OpenCommit> announced = new ArrayDeque<>();

  /** The rows of the first announced commit that have left their lanes. */
  private final List<RowEvent> taken = new ArrayList<>();

  private final Map<SqlTable, Integer> takenByTable = new EnumMap<>(SqlTable.class);

  /** Writes that belong to no announced commit. They are given together, before the next one. */
  private final Map<Long, RowEvent> strays = new LinkedHashMap<>();

  private int looked;
  private long givenOffset;
  private boolean inRun;
  private int losses;
  private long lostMarkers;
  private @Nullable BalanceSpelling spelling;

  /** Takes each commit, with any strays at the position before. */
  interface Output {
    void commit(SourceCommit source, long position, Changes rows);
  }

  Assembler(
      Bookmark from, long firstBalance, int remembered, BiConsumer<Unjudged, String> unjudged) {
    this.from = from;
    this.firstBalance = firstBalance;
    this.unjudged = unjudged;
    given = new GivenCommits(from.horizon(), remembered);
    links = new BrokenLinks(from.values());
    givenOffset = from.given();
    inRun = givenOffset != Bookmark.NONE || from.runMillis() == 0;
    spelling = from.spelling();
  }

  void add(Lane lane) {
    lanes.add(lane);
  }

  void take(Boundary boundary, long offset) {
    SourceCommit source = boundary.commit();
    if (!inRun && source.millis() < from.runMillis()) {
      given.addEarlier(source);
      return;
    }
    if (!inRun && source.millis() > from.runMillis() + SURELY_EARLIER_MILLIS) {
      throw new IllegalArgumentException(
          "the transaction topic does not reach back to the run's first commit; raise its retention.ms and retention.bytes");
    }
    inRun = true;
    if (offset <= from.given()) {
      given.recall(source, offset);
    } else if (!given.has(source)) {
      OpenCommit commit = opened(source);
      if (!commit.isAnnounced()) {
        announced.add(commit);
      }
      if (commit.equals(announced.getLast()) && !commit.hasEnd()) {
        commit.announce(boundary, offset);
      }
    }
  }

  void take(RowEvent event, Lane lane, long offset) {
    if (lane.isEarlier(event, from.runMillis())) {
      return;
    }
    if (event.commit().equals(RowEvent.NO_COMMIT)) {
      stray(event, lane, offset, "names no transaction");
    } else if (!given.has(event.commit())) {
      opened(event.commit()).offer(event, lane, offset);
    } else if (given.differs(event)) {
      stray(event, lane, offset, "repeats a commit with another value");
    }
  }

  /** Gives the next commits, as long as they are whole. */
  void giveWhole(Output into) {
    give(into, commit -> false);
  }

  /**
   * Also gives those whose rest cannot come. Every partition that the topics had when the last
   * record was read must have its lane.
   *
   * @param compacted whether a table's topic may be compacted
   */
  void giveAll(Output into, Predicate<SqlTable> compacted) {
    give(into, commit -> isOver(commit, compacted));
  }

  /** Leaves room for strays before each commit, and for a snapshot's mark before all. */
  long position() {
    return givenOffset == Bookmark.NONE ? 0 : 2 * givenOffset + 3;
  }

  boolean hasGivenAnAccount() {
    return spelling != null;
  }

  long lostMarkers() {
    return lostMarkers;
  }

  int waitingCommits() {
    return announced.size();
  }

  /** What holds the next commit up, if any record of one has come. */
  Optional<String> awaited() {
    OpenCommit next = announced.peek();
    if (next == null) {
      return open.isEmpty()
          ? Optional.empty()
          : Optional.of("rows have come, but no record of their commit in the transaction topic");
    }
    List<String> late =
        lanes.stream()
            .filter(lane -> (!next.hasEnd() || lacks(next, lane.table())) && !lane.hasPassed(next))
            .map(Lane::name)
            .toList();
    return Optional.of(
        "the commit %s lacks %s, which may yet come in %s"
            .formatted(
                next.source().id(),
                next.hasEnd() ? "rows" : "its END, or rows",
                late.isEmpty()
                    ? "a topic that is not there; no transform may rename topics"
                    : late));
  }

  Bookmark bookmark() {
    Map<String, Lane.Place> places = new TreeMap<>(from.lanes());
    lanes.forEach(lane -> places.put(lane.name(), lane.place()));
    // The next commit's rows may have left their lanes.
    List<Lane.Waiting> rows = announced.isEmpty() ? List.of() : announced.getFirst().rows();
    rows.forEach(
        row ->
            places.computeIfPresent(
                row.lane().name(), (name, place) -> place.atMost(row.offset())));
    return new Bookmark(
        from.sentFrom(),
        from.runMillis(),
        given.horizon(),
        Math.max(from.recallFrom(), given.oldestOffset()),
        givenOffset,
        places,
        links.known(),
        from.bodies(),
        spelling);
  }

  private OpenCommit opened(SourceCommit source) {
    return open.computeIfAbsent(source.id(), id -> new OpenCommit(source));
  }

  private void give(Output output, Predicate<OpenCommit> over) {
    // Rows of no announced commit would stay in a quiet lane for good, and could fill a busy one.
    OpenCommit first = announced.peek();
    if (first != null) {
      lanes.forEach(lane -> clear(lane, row -> isSurelyBefore(row, first.source())));
    }
    for (OpenCommit next = announced.peek(); next != null; next = announced.peek()) {
      requireReceipts(next);
      gather(next);
      boolean whole =
          next.hasEnd()
              && !lacks(next, SqlTable.ACCOUNT)
              && !lacks(next, SqlTable.RECEIPT)
              && !lacks(next, SqlTable.MARKER);
      if (!whole && !over.test(next)) {
        return;
      }
      givenOffset = next.offset();
      Changes into = new Changes(taken.size());
      lostMarkers += lacks(next, SqlTable.MARKER) ? 1 : 0;
      strays.values().forEach(row -> write(row, position() - 1, into));
      long[] contents = new long[taken.size()];
      for (int i = 0; i < contents.length; i++) {
        write(taken.get(i), position(), into);
        contents[i] = taken.get(i).content();
      }
      output.commit(next.source(), position(), into);
      Arrays.sort(contents);
      given.add(next.source(), givenOffset, whole ? contents : null);
      open.remove(announced.remove().source().id());
      next.rows().forEach(row -> row.lane().given(row.offset()));
      strays.clear();
      taken.clear();
      takenByTable.clear();
      looked = 0;
    }
  }

  /** A connector that is not told of a table leaves it out of its counts too. */
  private void requireReceipts(OpenCommit commit) {
    if (commit.count(SqlTable.ACCOUNT) > 1
        && commit.count(SqlTable.RECEIPT) == 0
        && lanes.stream().noneMatch(lane -> lane.table() == SqlTable.RECEIPT)
        && commit.rows().stream().map(Lane.Waiting::event).anyMatch(RowEvent::replacesAValue)) {
      throw new IllegalArgumentException(
          "transfers come without their receipts; add the table receipt to table.include.list");
    }
  }

  /** Takes a commit's rows from their lanes. One that is behind a later commit's came too late. */
  private void gather(OpenCommit commit) {
    for (; looked < commit.rows().size(); looked++) {
      Lane lane = commit.rows().get(looked).lane();
      clear(lane, row -> row.commit().offset() < commit.offset());
      Lane.Waiting row = lane.takeIf(first -> first.commit().equals(commit));
      if (row != null) {
        taken.add(row.event());
        takenByTable.merge(lane.table(), 1, Integer::sum);
      }
    }
  }

  /**
   * Takes the first rows from a lane: those that came too late, and those of unannounced commits.
   */
  private void clear(Lane lane, Predicate<Lane.Waiting> earlier) {
    for (Lane.Waiting row = lane.takeIf(earlier); row != null; row = lane.takeIf(earlier)) {
      open.remove(row.commit().source().id());
      if (!given.has(row.event().commit())) {
        stray(row.event(), lane, row.offset(), "is of a commit that the transaction topic lacks");
      }
    }
  }

  private void stray(RowEvent event, Lane lane, long offset, String why) {
    strays.put(event.key(), event);
    if (losses++ < LOGGED_LOSSES) {
      LOG.warn("Offset {} of {} {}: {}", offset, lane.name(), why, event.commit().id());
    }
  }

  private boolean lacks(OpenCommit commit, SqlTable table) {
    return takenByTable.getOrDefault(table, 0) < commit.count(table);
  }

  private boolean isOver(OpenCommit commit, Predicate<SqlTable> compacted) {

    List<SqlTable> doubtful =
        Stream.of(SqlTable.values())
            .filter(table -> !commit.hasEnd() || lacks(commit, table))
            .toList();
    if (!(commit.hasEnd()
        ? doubtful.stream().allMatch(table -> isLost(commit, table))
        : isOverWithoutEnd(commit))) {
      return false;
    }
    lanes.stream()
        .filter(lane -> doubtful.contains(lane.table()))
        .forEach(lane -> requireKept(lane, compacted));
    if (!commit.hasEnd()) {
      unjudged.accept(Unjudged.BOUNDARY, "The commit " + commit.source().id() + " has no END");
    } else if (losses++ < LOGGED_LOSSES) {
      LOG.warn(
          "The commit {}, whose END is at offset {} of the transaction topic, has lost rows of {}",
          commit.source().id(),
          commit.offset(),
          doubtful.stream().map(SqlTable::label).toList());
    }
    return true;
  }

  private boolean isSurelyBefore(Lane.Waiting row, SourceCommit next) {
    SourceCommit own = row.event().commit();
    return given.has(own)
        || (!row.commit().isAnnounced()
            && own.origin().equals(next.origin())
            && own.order() < next.order()
            && own.millis() + SURELY_EARLIER_MILLIS < next.millis());
  }

  private boolean isLost(OpenCommit commit, SqlTable table) {
    List<Lane> own = lanes.stream().filter(lane -> lane.table() == table).toList();
    Set<Lane> beyond = commit.lanesBeyondWhatIsMissing(table);
    List<Lane> silent =
        own.stream().filter(lane -> !beyond.contains(lane) && !lane.hasPassed(commit)).toList();
    return silent.isEmpty()
        ? !own.isEmpty()
        : silent.stream().noneMatch(Lane::isBusy) && links.explain(announced, table);
  }

  /** A marker is a commit by itself. Other rows can come only in the partitions that are in use. */
  private boolean isOverWithoutEnd(OpenCommit commit) {
    return announced.size() > 1
        && (takenByTable.containsKey(SqlTable.MARKER)
            || lanes.stream().allMatch(lane -> !mayHold(lane) || lane.hasPassed(commit)));
  }

  private boolean mayHold(Lane lane) {
    return lane.isBusy()
        || (lane.table() == SqlTable.RECEIPT && !takenByTable.containsKey(SqlTable.RECEIPT));
  }

  /** What a broker has removed by its own settings is no loss of the pipeline's. */
  private static void requireKept(Lane lane, Predicate<SqlTable> compacted) {
    if (lane.mayBeTrimmed()) {
      throw new IllegalArgumentException(
          "records of %s may have been deleted before they were read; raise its retention.ms and retention.bytes"
              .formatted(lane.name()));
    }
    if (lane.hasGap() && compacted.test(lane.table())) {
      throw new IllegalArgumentException(
          "%s may have been compacted before it was read; set its min.compaction.lag.ms to the run's length, or cleanup.policy=delete"
              .formatted(lane.name()));
    }
  }

  private void write(RowEvent row, long position, Changes into) {
    links.given(row.key(), String.valueOf(row.after()));
    String after = row.after();
    if (after == null || Keys.table(row.key()) != Keys.ACCOUNTS) {
      into.add(position, row.key(), null, after == null ? null : from.bodies().read(after));
      return;
    }
    if (spelling == null) {
      spelling = BalanceSpelling.learn(after, firstBalance);
    }
    into.add(position, row.key(), null, spelling.read(after));
  }
}
