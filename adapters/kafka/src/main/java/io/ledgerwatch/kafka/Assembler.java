package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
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
  private static final int WAITING_COMMITS = 50_000;

  /** Commits change places by far less than this, on the store's own clock. */
  private static final long SURELY_EARLIER_MILLIS = 5_000;

  private final Bookmark from;
  private final BiConsumer<Unjudged, String> unjudged;
  private final Runnable requireEveryBoundary;
  private final GivenCommits given;
  private final BrokenLinks links;
  private final Balances balances;
  private final MissingRows missing;
  private final RecalledRows recalled = new RecalledRows();
  private final MovedRows moved = new MovedRows();
  private final List<Lane> lanes = new ArrayList<>();
  private final Map<String, OpenCommit> open = new HashMap<>();
  private final Deque<OpenCommit> announced = new ArrayDeque<>();

  /** Writes that belong to no announced commit. They are given together, before the next one. */
  private final List<Lane.Waiting> strays = new ArrayList<>();

  /** Of the first announced commit. */
  private @Nullable NextCommit draft;

  private @Nullable OpenCommit lastGiven;
  private long givenOffset;
  private boolean inRun;
  private int losses;
  private long lostMarkers;

  /** Takes each commit, with any strays at the position before. */
  interface Output {
    void commit(SourceCommit source, long position, Changes rows);

    /** Takes a row of a snapshot, after the commits whose rows came before it. */
    default void restated(long key, byte @Nullable [] value) {}

    /** The same for any record that is given with no commit, if it may be the last of its row. */
    default void repeated(long key, byte @Nullable [] value) {}
  }

  /**
   * {@code requireEveryBoundary} is run when the transaction topic lacks a commit or has it out of
   * order, and throws if the brokers may be the cause.
   */
  Assembler(
      Bookmark from,
      long firstBalance,
      int remembered,
      BiConsumer<Unjudged, String> unjudged,
      Runnable requireEveryBoundary) {
    this.requireEveryBoundary = requireEveryBoundary;
    this.from = from;
    this.unjudged = unjudged;
    balances = new Balances(from.spelling(), firstBalance);
    given = new GivenCommits(from.horizon(), from.all(), remembered);
    links = new BrokenLinks(from.values(), balances::read);
    givenOffset = from.given();
    inRun = givenOffset != Bookmark.NONE || from.runMillis() == 0;
    missing = new MissingRows(lanes, announced, links, moved);
  }

  void recall(Rows accounts) {
    balances.recall(accounts);
  }

  /** Where the transaction topic is read from again, if it now begins at this offset. */
  long recallFrom(long kept) {
    if (kept <= from.recallFrom() || kept > from.given()) {
      return from.recallFrom();
    }
    given.forgetNames();
    return kept;
  }

  void add(Lane lane) {
    lanes.add(lane);
  }

  void take(Boundary boundary, long offset, long sentMillis) {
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
        commit.announce(boundary, offset, sentMillis);
      }
    }
  }

  void take(RowEvent event, Lane lane, long offset, long sentMillis) {
    if (lane.isEarlier(event, from.runMillis())
        && !(event.namesNoCommit() && sentMillis > from.markSent())) {
      return;
    }
    moved.saw(event.key(), lane, sentMillis);
    if (lane.wasJudged(offset)) {
      recalled.add(balances.read(event));
    } else if (!event.namesNoCommit() && !given.has(event.commit())) {
      opened(event.commit()).offer(event, lane, offset, sentMillis);
    } else if (event.namesNoCommit() || differs(event)) {
      // It keeps its place behind the rows that it may overwrite.
      lane.add(event, new OpenCommit(event.commit()), offset, sentMillis);
    } else {
      lane.repeated(offset);
      lane.keepRepeat(event, offset);
    }
  }

  /** Gives the next commits, as long as they are whole. */
  void giveWhole(Output into) {
    give(into, next -> false);
  }

  /**
   * Also gives those whose rest cannot come. Every partition that the topics had when the last
   * record was read must have its lane.
   */
  void giveAll(Output into, MissingRows.Partitions partitions) {
    give(into, next -> isOver(next, partitions));
  }

  /** Leaves room for strays before each commit, and for a snapshot's mark before all. */
  long position() {
    return givenOffset == Bookmark.NONE ? 0 : 2 * givenOffset + 3;
  }

  boolean hasGivenAnAccount() {
    return balances.spelling() != null;
  }

  long lostMarkers() {
    return lostMarkers;
  }

  /** Whether the transaction topic has been read far enough ahead. */
  boolean isFull() {
    return announced.size() > WAITING_COMMITS;
  }

  /** What holds the next commit up, if any record of one has come. */
  Optional<String> awaited() {
    NextCommit next = next();
    if (next == null) {
      return open.isEmpty()
          ? Optional.empty()
          : Optional.of("rows have come, but no record of their commit in the transaction topic");
    }
    List<String> late = missing.late(next);
    return Optional.of(
        "the commit %s lacks %s, which may yet come in %s"
            .formatted(
                next.commit().source().id(),
                next.commit().hasEnd() ? "rows" : "its END, or rows",
                late.isEmpty()
                    ? "a topic that is not there; no transform may rename topics"
                    : late));
  }

  /** A row that still waits to be announced, though a later commit has been given. */
  Optional<String> overdue() {
    OpenCommit last = lastGiven;
    return lanes.stream()
        .flatMap(lane -> lane.first().stream())
        .filter(row -> last != null && !row.commit().isAnnounced() && last.follows(row))
        .findFirst()
        .map(
            row ->
                "offset %d of %s is of a commit that the transaction topic has not shown"
                    .formatted(row.offset(), row.lane().name()));
  }

  Bookmark bookmark() {
    Map<String, Lane.Place> places = new TreeMap<>(from.lanes());
    lanes.forEach(lane -> places.put(lane.name(), lane.place(given.oldestOffset())));
    // These have left their lanes, and are not given yet.
    List<Lane.Waiting> rows = new ArrayList<>(strays);
    rows.addAll(announced.isEmpty() ? List.of() : announced.getFirst().copies());
    rows.forEach(
        row ->
            places.computeIfPresent(
                row.lane().name(), (name, place) -> place.atMost(row.offset())));
    return new Bookmark(
        from.sentFrom(),
        from.markSent(),
        from.runMillis(),
        given.horizon(),
        given.all(),
        Math.max(from.recallFrom(), given.oldestOffset()),
        givenOffset,
        places,
        links.known(),
        from.bodies(),
        balances.spelling());
  }

  private OpenCommit opened(SourceCommit source) {
    return open.computeIfAbsent(source.id(), id -> new OpenCommit(source));
  }

  private @Nullable NextCommit next() {
    if (draft == null && !announced.isEmpty()) {
      draft = new NextCommit(announced.getFirst());
    }
    return draft;
  }

  private void give(Output output, Predicate<NextCommit> over) {
    // Rows of no announced commit would stay in a quiet lane for good, and could fill a busy one.
    OpenCommit first = announced.peek();
    if (first != null) {
      lanes.forEach(lane -> clear(lane, row -> isSurelyBefore(row, first.source())));
    }
    if (draft == null) {
      lanes.forEach(lane -> restate(lane, Long.MAX_VALUE, output));
    }
    for (NextCommit next = next(); next != null; next = next()) {
      NextCommit commit = next;
      commit.gather(row -> reach(row, commit));
      if (!commit.isWhole() && !over.test(commit)) {
        return;
      }
      give(commit, output);
      lanes.forEach(lane -> restate(lane, Long.MAX_VALUE, output));
    }
  }

  private void restate(Lane lane, long before, Output output) {
    lane.takeRestated(before, row -> output.restated(row.key(), bytes(balances.read(row).after())));
    lane.takeRepeats(
        before,
        row -> {
          if (!moved.hasLeft(row.key(), lane)) {
            output.repeated(row.key(), bytes(balances.readRepeat(row).after()));
          }
        });
  }

  private void give(NextCommit next, Output output) {
    OpenCommit commit = next.commit();
    if (next.isOvertaken() || (commit.hasEnd() && given.all().covers(commit.source()))) {
      requireEveryBoundary.run();
    }
    List<RowEvent> rows = next.rows().stream().map(Lane.Waiting::event).toList();
    if (!hasGivenAnAccount()) {
      rows.forEach(row -> requireFitOpening(row, commit));
    }
    balances.learn(rows);
    next.rows().forEach(row -> restate(row.lane(), row.offset(), output));
    lastGiven = commit;
    givenOffset = commit.offset();
    lostMarkers += next.lacks(SqlTable.MARKER) ? 1 : 0;
    Changes into = new Changes(rows.size());
    if (!strays.isEmpty()) {
      writeStraysBefore(next, into);
    }
    long[] contents = new long[rows.size()];
    for (int i = 0; i < contents.length; i++) {
      RowEvent row = balances.read(rows.get(i));
      write(row, row.before(), position(), into);
      contents[i] = row.content();
    }
    output.commit(commit.source(), position(), into);
    Arrays.sort(contents);
    given.add(commit.source(), givenOffset, next.lacksRows() ? null : contents);
    open.remove(announced.remove().source().id());
    next.repeats().forEach(this::dismiss);
    next.rows().forEach(this::leave);
    draft = null;
  }

  private void leave(Lane.Waiting row) {
    row.lane().given(row);
    if (row.event().key() == Lane.HEARTBEAT) {
      lanes.stream()
          .filter(lane -> lane.table() == SqlTable.MARKER && !lane.equals(row.lane()))
          .forEach(Lane::idle);
    }
  }

  private void requireFitOpening(RowEvent row, OpenCommit commit) {
    if (commit.hasEnd() && !commit.isResumed() && commit.count(SqlTable.of(row.key())) == 0) {
      throw new IllegalArgumentException(
          "the transaction topic counts rows under another table than their topic's; no transform may rename topics, and a partitioned table needs publish.via.partition.root=true");
    }
    if (from.runMillis() == 0
        && row.replacesAValue()
        && (row.key() == Lane.HEARTBEAT || Keys.table(row.key()) != Keys.MARKERS)
        && !links.known().containsKey(row.key())) {
      throw new IllegalArgumentException(
          "the topics no longer reach back to the run's first commit; raise their retention.ms and min.compaction.lag.ms");
    }
  }

  /** Takes a row from its lane, with those before it, unless it is behind a later commit's. */
  private void reach(Lane.Waiting row, NextCommit next) {
    Lane lane = row.lane();
    while (true) {
      clear(
          lane,
          first ->
              isSpare(first)
                  || (!first.commit().isAnnounced()
                      && !next.has(row)
                      && isLeftOut(first, next.commit())));
      Lane.Waiting first =
          lane.takeIf(one -> one.commit().equals(next.commit()) && one.offset() <= row.offset());
      if (first == null) {
        return;
      }
      next.add(first);
    }
  }

  /**
   * In a topic that has grown, a row that is first sent in a replay may be behind later commits. It
   * is overtaken only if one of those wrote the same row there.
   */
  private void reachBehindLaterCommits(Lane lane, NextCommit next) {
    lane.takeAll(row -> !row.event().namesNoCommit() && isSpare(row) && !differs(row.event()))
        .forEach(row -> lane.keepRepeat(row.event(), row.offset()));
    Set<Long> overtaken = new HashSet<>();
    lane.takeAll(
            row -> {
              if (!row.commit().equals(next.commit())) {
                overtaken.add(row.event().key());
              }
              return !overtaken.contains(row.event().key());
            })
        .forEach(next::add);
  }

  private boolean isOver(NextCommit next, MissingRows.Partitions partitions) {
    lanes.stream()
        .filter(lane -> moved.in(lane.table()))
        .forEach(lane -> reachBehindLaterCommits(lane, next));
    if (!missing.isOver(next, partitions)) {
      return false;
    }
    OpenCommit commit = next.commit();
    if (!commit.hasEnd()) {
      unjudged.accept(Unjudged.BOUNDARY, "The commit " + commit.source().id() + " has no END");
    } else if (next.lacksRows() && losses++ < LOGGED_LOSSES) {
      LOG.warn(
          "The commit {}, whose END is at offset {} of the transaction topic, has lost rows of {}",
          commit.source().id(),
          commit.offset(),
          Stream.of(SqlTable.values()).filter(next::lacks).map(SqlTable::label).toList());
    }
    return true;
  }

  private void clear(Lane lane, Predicate<Lane.Waiting> earlier) {
    for (Lane.Waiting row = lane.takeIf(earlier); row != null; row = lane.takeIf(earlier)) {
      open.remove(row.commit().source().id());
      dismiss(row);
    }
  }

  /** Drops a true repeat, and makes a stray of any other row that is not given with a commit. */
  private void dismiss(Lane.Waiting row) {
    if (row.event().namesNoCommit()) {
      stray(row, "names no transaction");
    } else if (!given.has(row.event().commit())) {
      requireEveryBoundary.run();
      stray(row, "is of a commit that the transaction topic lacks");
      unjudged.accept(
          Unjudged.UNANNOUNCED, "The commit " + row.event().commit().id() + " was not announced");
    } else if (differs(row.event())) {
      stray(row, "repeats a commit with another value");
      unjudged.accept(
          Unjudged.CHANGED_REPEAT,
          "The commit " + row.event().commit().id() + " came in two forms");
    } else {
      row.lane().keepRepeat(row.event(), row.offset());
    }
  }

  private boolean differs(RowEvent repeat) {
    return balances.readings(repeat).allMatch(row -> given.differs(row) || recalled.differs(row));
  }

  private void stray(Lane.Waiting row, String why) {
    strays.add(row);
    if (losses++ < LOGGED_LOSSES) {
      LOG.warn(
          "Offset {} of {} {}: {}",
          row.offset(),
          row.lane().name(),
          why,
          row.event().commit().id());
    }
  }

  /** Whether a row is surely no part of a commit that is still to be given. */
  private boolean isSpare(Lane.Waiting row) {
    return row.commit().isAnnounced()
        ? row.commit().offset() <= givenOffset
        : row.event().namesNoCommit() || given.has(row.event().commit());
  }

  private boolean isSurelyBefore(Lane.Waiting row, SourceCommit next) {
    return isSpare(row)
        || (!row.commit().isAnnounced() && isBefore(row, next, SURELY_EARLIER_MILLIS));
  }

  /**
   * Whether the transaction topic lacks the commit of a row that is in front of the next commit's.
   * It may instead be a later commit, in front of a repeat.
   */
  private boolean isLeftOut(Lane.Waiting row, OpenCommit next) {
    return (!moved.in(row.lane().table()) && isBefore(row, next.source(), 0))
        || row.event().commit().millis() + SURELY_EARLIER_MILLIS
            < announced.getLast().source().millis()
        || isFull();
  }

  private static boolean isBefore(Lane.Waiting row, SourceCommit next, long byMillis) {
    SourceCommit own = row.event().commit();
    return own.origin().equals(next.origin())
        && own.order() < next.order()
        && own.millis() + byMillis <= next.millis();
  }

  private void writeStraysBefore(NextCommit next, Changes into) {
    Map<Long, RowEvent> last = new LinkedHashMap<>();
    List<Lane.Waiting> later = new ArrayList<>();
    for (Lane.Waiting row : strays) {
      if (next.precedes(row)) {
        later.add(row);
      } else {
        last.put(row.event().key(), row.event());
      }
    }
    strays.clear();
    strays.addAll(later);
    if (!hasGivenAnAccount()) {
      balances.learn(List.copyOf(last.values()));
    }
    last.values().forEach(row -> write(balances.read(row), null, position() - 1, into));
  }

  private void write(RowEvent row, @Nullable String before, long position, Changes into) {
    links.given(row.key(), String.valueOf(row.after()));
    balances.given(row, position);
    into.add(position, row.key(), bytes(before), bytes(row.after()));
  }

  private static byte @Nullable [] bytes(@Nullable String value) {
    return value == null ? null : value.getBytes(UTF_8);
  }
}
