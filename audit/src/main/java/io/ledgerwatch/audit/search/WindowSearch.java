package io.ledgerwatch.audit.search;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit.Grain;
import io.ledgerwatch.audit.exhibit.StepExhibit.Peer;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first steps and transfers that look wrong in the copies' histories of one window. It
 * only picks the rows; the judge says what they prove.
 */
public final class WindowSearch {
  private static final int MAX_STEPS = 6;
  private static final int MAX_TRANSFERS = 8;
  private static final int MAX_KEYS = 8;
  private static final int MAX_COUNTED = 20_000;

  /**
   * One copy's part.
   *
   * @param labels whether its positions are the members'
   * @param numbered whether it promises to put each transfer where the members do
   * @param borrowed whether its history is a member's, less what it is seen to lack
   * @param only the parts of the window that it serves, if it lacks the rest; otherwise empty
   */
  public record Side(
      String copy,
      CapturedHistory history,
      Grain grain,
      boolean labels,
      boolean numbered,
      boolean borrowed,
      long heartbeatAt,
      List<Piece> only) {
    boolean showsTheEnd() {
      return isHeartbeat(this, heartbeatAt);
    }

    /** Whether it has a transfer, or is known to be missing it from a part that it serves. */
    boolean speaksOf(TransferId id, List<Side> all) {
      return only.isEmpty()
          || !history.writes(id).isEmpty()
          || all.stream()
              .filter(other -> numbered && other.numbered)
              .flatMap(other -> other.history.writes(id).stream().map(other.history::own))
              .anyMatch(
                  at -> only.stream().anyMatch(one -> one.after() < at && at <= one.through()));
    }
  }

  /** {@code lost} is its transfer, if the copy has rows of that and no receipt. */
  private record Step(
      Side side, long own, List<Long> keys, List<Integer> changes, @Nullable TransferId lost) {}

  private final List<Side> sides;
  private final long after;
  private final List<Step> steps = new ArrayList<>();
  private final List<TransferId> transfers;
  private final Set<TransferId> differing = new HashSet<>();

  /**
   * Searches. What no copy with the members' positions shows is put at the start of the window.
   *
   * @param after the members' position of the heartbeat before the window
   * @param suspects the transfers whose receipts the log contradicts
   * @param known the transfers on which the copies differed in earlier windows
   */
  public WindowSearch(
      Bank bank,
      List<Side> sides,
      long after,
      Collection<TransferId> suspects,
      Set<TransferId> known) {
    this.sides = sides;
    this.after = after;
    Map<CapturedHistory, NavigableMap<Long, Set<Long>>> searched = new HashMap<>();
    Map<TransferId, Long> order = new LinkedHashMap<>();
    for (Side side : sides) {
      if (!searched.containsKey(side.history)) {
        searched.put(side.history, side.history.wrongSteps(bank, MAX_STEPS));
        compare(side, order);
      }
      searched
          .get(side.history)
          .forEach((own, keys) -> steps.add(withLostReceipt(step(side, own, keys))));
    }
    differing.addAll(order.keySet());
    Stream<TransferId> earliest =
        order.entrySet().stream()
            .filter(entry -> !known.contains(entry.getKey()))
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .limit(MAX_TRANSFERS);
    transfers =
        Stream.concat(
                earliest, suspects.stream().filter(id -> !known.contains(id)).limit(MAX_TRANSFERS))
            .distinct()
            .toList();
  }

  /** Every transfer on which the copies differ. */
  public Set<TransferId> differing() {
    return differing;
  }

  /** The transfers whose records the exhibits need. */
  public List<TransferId> involved() {
    return Stream.concat(transfers.stream(), steps.stream().flatMap(step -> ids(step).stream()))
        .distinct()
        .toList();
  }

  /** The copy that gives the members' positions. */
  public Optional<Side> members() {
    return sides.stream()
        .filter(Side::labels)
        .min(Comparator.comparing(one -> !one.only.isEmpty()));
  }

  /**
   * The slots that place the wrong steps of copies with positions of their own, if the members'
   * history cannot: worked out from reads, it has a sound commit at the end of its window.
   */
  public List<Long> slotsToPlace() {
    return steps.stream()
        .filter(
            step ->
                !step.side.labels && members().filter(one -> one.grain == Grain.READS).isPresent())
        .flatMap(
            step ->
                Stream.of(step.changes.stream(), earlier(step).limit(1), later(step))
                    .flatMap(
                        some -> some.filter(i -> step.side.history.id(i) != null).limit(MAX_KEYS))
                    .map(step.side.history::key))
        .distinct()
        .toList();
  }

  /** {@code slots} has the members' changes to {@link #slotsToPlace}, each at its own position. */
  public List<Exhibit> exhibits(List<Transfer> records, CapturedHistory slots) {
    CapturedHistory exact =
        members().filter(one -> one.grain != Grain.READS).map(Side::history).orElse(slots);
    Map<TransferId, Transfer> logged = new HashMap<>();
    records.forEach(record -> logged.put(TransferId.of(record), record));
    List<Exhibit> exhibits = new ArrayList<>(SkippedBookkeeping.in(sides, MAX_STEPS));
    steps.forEach(step -> exhibits.add(exhibit(step, logged, exact)));
    transfers.forEach(id -> exhibits.add(exhibit(id, logged.get(id))));
    return exhibits;
  }

  /**
   * Adds this window's receipts to an exhibit of an earlier one. A copy that seemed to lack the
   * transfer may only have it on the other side of a heartbeat.
   */
  public PlacementExhibit extend(PlacementExhibit earlier) {
    List<PlacementExhibit.Shown> here = exhibit(earlier.id(), earlier.logged()).copies();
    return new PlacementExhibit(
        earlier.id(),
        earlier.logged(),
        earlier.copies().stream()
            .map(
                shown ->
                    here.stream()
                        .filter(
                            later ->
                                later.copy().equals(shown.copy()) && shown.receipts().isEmpty())
                        .findFirst()
                        .map(shown::with)
                        .orElse(shown))
            .toList());
  }

  /**
   * Where a transfer would be on a copy that lacks it: the position of the last transfer before it
   * that the copy has, or 0 if this window has none.
   */
  public long preceding(TransferId id, String copy) {
    CapturedHistory lacking =
        sides.stream().filter(side -> side.copy.equals(copy)).findFirst().orElseThrow().history;
    return sides.stream()
        .map(Side::history)
        .filter(showing -> !showing.writes(id).isEmpty())
        .limit(1)
        .flatMap(
            showing -> {
              long own = showing.own(showing.writes(id).get(0));
              return IntStream.range(0, showing.size())
                  .filter(i -> showing.own(i) < own)
                  .mapToObj(showing::id);
            })
        .filter(Objects::nonNull)
        .flatMap(earlier -> lacking.writes(earlier).stream().limit(1))
        .mapToLong(lacking::own)
        .max()
        .orElse(0);
  }

  private void compare(Side side, Map<TransferId, Long> order) {
    for (int i = 0; i < side.history.size(); i++) {
      TransferId id = side.history.id(i);
      // The first time that a transfer was applied may lie in what a copy no longer serves.
      if (id != null
          && (!showsAlike(side, i, id) || (!side.only.isEmpty() && side.history.repeats(i)))) {
        order.merge(id, position(side, side.history.own(i), List.of(id)), Math::min);
      }
    }
  }

  private boolean showsAlike(Side side, int write, TransferId id) {
    for (Side other : sides) {
      if (!other.speaksOf(id, sides)) {
        continue;
      }
      List<Integer> writes = other.history.writes(id);
      if (writes.size() != 1
          || !side.history.sameValue(write, other.history, writes.get(0))
          || (side.numbered
              && other.numbered
              && side.history.own(write) != other.history.own(writes.get(0)))) {
        return false;
      }
    }
    return true;
  }

  private static Step step(Side side, long own, Set<Long> wrong) {
    List<Long> keys = wrong.stream().limit(MAX_KEYS).toList();
    CapturedHistory history = side.history;
    List<Integer> all =
        IntStream.range(0, history.size()).filter(i -> history.own(i) == own).boxed().toList();
    // A commit of its own is shown whole; of a shared position, only what bears on the wrong rows.
    boolean whole = all.size() <= MAX_KEYS;
    return new Step(
        side,
        own,
        keys,
        all.stream()
            .filter(i -> whole || keys.contains(history.key(i)) || names(history.receipt(i), keys))
            .toList(),
        null);
  }

  /** A commit that has lost its receipt is known by a write that it shares with the members. */
  private Step withLostReceipt(Step step) {
    Side members = members().filter(one -> one.grain == Grain.POSITION).orElse(null);
    if (members == null
        || step.side.labels
        || step.side.grain != Grain.POSITION
        || !ids(step).isEmpty()) {
      return step;
    }
    CapturedHistory history = members.history;
    for (int i = 0; i < history.size(); i++) {
      TransferId id = history.id(i);
      Receipt receipt = history.receipt(i);
      if (id != null
          && receipt != null
          && receipt.accounts().containsAll(step.keys)
          && step.side.history.writes(id).isEmpty()
          && unplaced(rows(members, history.own(i), step.keys).stream())
              .containsAll(written(step))) {
        List<Long> keys =
            Stream.concat(receipt.accounts().stream(), Stream.of(history.key(i))).toList();
        return new Step(step.side, step.own, keys, step.changes, id);
      }
    }
    return step;
  }

  /** A repeat has no legs, and may be the cause all the same. */
  private static boolean names(@Nullable Receipt receipt, List<Long> keys) {
    return receipt != null
        && (receipt.repeats() || !Collections.disjoint(keys, receipt.accounts()));
  }

  private static List<TransferId> ids(Step step) {
    return step.lost != null
        ? List.of(step.lost)
        : step.changes.stream().map(step.side.history::id).filter(Objects::nonNull).toList();
  }

  private StepExhibit exhibit(
      Step step, Map<TransferId, Transfer> logged, CapturedHistory members) {
    Side side = step.side;
    List<TransferId> ids = ids(step);
    List<Peer> peers = new ArrayList<>();
    for (Side other : sides) {
      if (!other.copy.equals(side.copy)) {
        ids.stream()
            .flatMap(id -> other.history.writes(id).stream())
            .map(other.history::own)
            .distinct()
            .limit(MAX_KEYS)
            .forEach(
                own ->
                    rows(other, own, step.keys)
                        .forEach(row -> peers.add(new Peer(other.copy, row))));
      }
    }
    // A borrowed history puts a write of the copy's own at the next heartbeat.
    boolean placeless =
        side.borrowed && ids.isEmpty() && isHeartbeat(side, step.own) && !isLent(step);
    long position = placeless ? 0 : position(step, ids, members);
    return new StepExhibit(
        side.copy,
        placeless ? Grain.WINDOW : side.grain,
        position == 0 ? preceding(step, placeless, members) : position,
        position == 0 ? step.own : position,
        step.keys,
        step.changes.stream().map(side.history::change).toList(),
        peers,
        logged.values().stream()
            .filter(
                one ->
                    ids.contains(TransferId.of(one))
                        || (!one.repeats() && step.keys.containsAll(one.accounts())))
            .toList());
  }

  /** Whether a member lists the same writes at that position, as commits may share one. */
  private boolean isLent(Step step) {
    return steps.stream()
        .anyMatch(
            other ->
                !other.side.borrowed
                    && other.side.labels
                    && other.own == step.own
                    && written(other).equals(written(step)));
  }

  /** The members' position of the last transfer before a step that they show too. */
  private long preceding(Step step, boolean placeless, CapturedHistory members) {
    return earlier(step)
        .filter(any -> !placeless)
        .map(i -> position(step.side, i, members))
        .filter(position -> position > after)
        .findFirst()
        .map(position -> position + 1)
        .orElse(placeless ? after : after + 1);
  }

  /** A commit with no receipt, such as an edit from outside, is known by the rows that it wrote. */
  private long position(Step step, List<TransferId> ids, CapturedHistory members) {
    // Of the commits that a copy has merged into one step, the first that wrote a wrong row.
    // One that it applies for the second time was sound where the members have it.
    CapturedHistory history = step.side.history;
    long byReceipts =
        step.changes.stream()
            .filter(i -> names(history.receipt(i), step.keys))
            .filter(i -> step.side.only.isEmpty() || !history.repeats(i))
            .map(history::id)
            .filter(Objects::nonNull)
            .filter(id -> history.writes(id).size() == 1)
            .mapToLong(id -> position(step.side, step.own, List.of(id), members))
            .filter(position -> position > 0)
            .min()
            .orElseGet(
                () ->
                    position(
                        step.side,
                        step.own,
                        ids.stream()
                            .flatMap(id -> besides(step.side, step.own, id).stream())
                            .toList(),
                        members));
    if (byReceipts != 0) {
      return step.side.labels ? byReceipts : Math.min(byReceipts, firstOvertaken(step, members));
    }
    return steps.stream()
        .filter(other -> other.side.labels && written(other).equals(written(step)))
        .mapToLong(Step::own)
        .findFirst()
        .orElse(0);
  }

  /** The members' first position among the transfers of a step's wrong rows that come after it. */
  private static long firstOvertaken(Step step, CapturedHistory members) {
    return later(step)
        .mapToLong(i -> position(step.side, i, members))
        .filter(position -> position > 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The receipts before a step, the last first. */
  private static Stream<Integer> earlier(Step step) {
    CapturedHistory history = step.side.history;
    return IntStream.range(0, history.size())
        .filter(i -> history.own(i) < step.own && history.id(i) != null)
        .boxed()
        .sorted(Comparator.comparingLong(history::own).reversed());
  }

  /** The receipts after a step that name its wrong rows, and are written once. */
  private static Stream<Integer> later(Step step) {
    CapturedHistory history = step.side.history;
    return IntStream.range(0, history.size())
        .filter(i -> history.own(i) > step.own && names(history.receipt(i), step.keys))
        .filter(
            i ->
                history.id(i) != null
                    && history.writes(Objects.requireNonNull(history.id(i))).size() == 1)
        .boxed();
  }

  private static Set<Change> written(Step step) {
    return unplaced(step.changes.stream().map(step.side.history::change));
  }

  private static Set<Change> unplaced(Stream<Change> changes) {
    return changes
        .map(change -> new Change(0, change.key(), change.before(), change.after()))
        .collect(Collectors.toSet());
  }

  private static boolean isHeartbeat(Side side, long own) {
    return !rows(side, own, List.of(Heartbeat.KEY)).isEmpty();
  }

  private PlacementExhibit exhibit(TransferId id, @Nullable Transfer logged) {
    List<PlacementExhibit.Shown> shown = new ArrayList<>();
    boolean mayBeLater = mayFollowTheWindow(id);
    for (Side side : sides.stream().filter(one -> one.speaksOf(id, sides)).toList()) {
      List<PlacementExhibit.Write> writes = new ArrayList<>();
      List<Change> rows = new ArrayList<>();
      for (int i : side.history.writes(id)) {
        long own = side.history.own(i);
        // A step that was worked out from reads may hold a whole window of sound commits.
        boolean alone = side.grain == Grain.READS && !side.history.repeats(i);
        long position = position(side, own, alone ? List.of(id) : besides(side, own, id));
        if (side.grain == Grain.READS
            && writes.isEmpty()
            && logged != null
            && logged.version() > after) {
          position = Math.min(position, logged.version());
        }
        writes.add(
            new PlacementExhibit.Write(
                position == 0 ? after + 1 : position,
                position == 0 ? own : position,
                side.history.change(i)));
        Receipt receipt = Objects.requireNonNull(side.history.receipt(i));
        rows = rows(side, own, receipt.accounts());
      }
      long heartbeatAt = (mayBeLater && !writes.isEmpty()) ? 0 : side.heartbeatAt;
      shown.add(new PlacementExhibit.Shown(side.copy, side.numbered, heartbeatAt, writes, rows));
    }
    return new PlacementExhibit(id, logged, shown);
  }

  /**
   * Whether only copies that have positions of their own, and went on without the heartbeat, show
   * it.
   */
  private boolean mayFollowTheWindow(TransferId id) {
    return showing(id).stream().noneMatch(side -> side.numbered || side.showsTheEnd())
        && sides.stream().anyMatch(Side::showsTheEnd);
  }

  /** The transfers on which the copies differ, and that are on just the same ones as this. */
  public List<TransferId> shownLike(TransferId id) {
    List<Side> showing = showing(id);
    return differing.stream()
        .filter(other -> showing(other).equals(showing))
        .limit(MAX_COUNTED)
        .toList();
  }

  private List<Side> showing(TransferId id) {
    return sides.stream().filter(side -> !side.history.writes(id).isEmpty()).toList();
  }

  /** A transfer, and a few others that a copy shows at the same position. */
  private static List<TransferId> besides(Side side, long own, TransferId id) {
    Stream<TransferId> others =
        side.labels
            ? Stream.empty()
            : IntStream.range(0, side.history.size())
                .filter(i -> side.history.own(i) == own)
                .mapToObj(side.history::id)
                .filter(Objects::nonNull);
    return Stream.concat(Stream.of(id), others.limit(MAX_KEYS)).toList();
  }

  private static List<Change> rows(Side side, long own, List<Long> keys) {
    CapturedHistory history = side.history;
    return IntStream.range(0, history.size())
        .filter(i -> history.own(i) == own && keys.contains(history.key(i)))
        .limit(2 * MAX_KEYS)
        .mapToObj(history::change)
        .toList();
  }

  /**
   * The members' position of a copy's step: that of the latest of its transfers. 0 if it has none.
   */
  private long position(Side side, long own, List<TransferId> ids) {
    return members().map(members -> position(side, own, ids, members.history)).orElse(0L);
  }

  private static long position(Side side, int receipt, CapturedHistory members) {
    TransferId id = Objects.requireNonNull(side.history.id(receipt));
    return position(side, side.history.own(receipt), List.of(id), members);
  }

  private static long position(Side side, long own, List<TransferId> ids, CapturedHistory members) {
    if (side.labels) {
      return own;
    }
    long position = 0;
    for (TransferId id : ids) {
      int nth = side.history.writes(id).stream().map(side.history::own).toList().indexOf(own);
      List<Integer> writes = members.writes(id);
      if (!writes.isEmpty()) {
        position =
            Math.max(
                position, members.own(writes.get(Math.min(Math.max(nth, 0), writes.size() - 1))));
      }
    }
    return position;
  }
}
