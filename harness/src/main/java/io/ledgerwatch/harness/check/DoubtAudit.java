package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.reads.ReadDoubt;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Judges the reads that workers doubt. A lacking receipt was misread if the copy has passed its
 * checks there. So was a lacking leg, if the account's history never goes back to that balance.
 */
final class DoubtAudit {
  /** History stays for so many verified windows, for doubts that are still on their way. */
  private static final int KEPT_WINDOWS = 16;

  /** A snapshot holds nothing beyond the next heartbeat but one. */
  private static final int HEARTBEATS_AHEAD = 2;

  /**
   * Snapshots would show damage that a copy's own history does not. Either is a violation, so the
   * report waits only this long to learn which.
   */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final int MAX_ASKING = 4;

  private enum State {
    NEW,
    ASKING,
    WRONG,
    DONE
  }

  private static final class Case {
    final long heardAt;
    ReadDoubt doubt;
    State state;

    Case(ReadDoubt doubt, long heardAt) {
      this.doubt = doubt;
      this.heardAt = heardAt;
      state = isOfALeg() ? State.NEW : State.WRONG;
    }

    boolean isOfALeg() {
      return row().how() == WrongReads.How.RECEIPT;
    }

    WrongReads.Row row() {
      return doubt.reads().rows().get(0);
    }

    String copy() {
      return Objects.requireNonNull(doubt.reads().copy());
    }

    long through() {
      return doubt.until().ordinal() + (isOfALeg() ? 0 : HEARTBEATS_AHEAD);
    }
  }

  private final Loop loop;
  private final Auditors auditors;
  private final Windows windows;
  private final FactKeeper keeper;
  private final NavigableMap<Long, Window> kept = new TreeMap<>();
  private final Map<String, Case> cases = new LinkedHashMap<>();

  DoubtAudit(Loop loop, Auditors auditors, Windows windows, FactKeeper keeper) {
    this.loop = loop;
    this.auditors = auditors;
    this.windows = windows;
    this.keeper = keeper;
    marked(windows.verified());
  }

  void marked(Window window) {
    kept.put(window.ordinal(), window);
    while (kept.headMap(windows.verified().ordinal()).size() > KEPT_WINDOWS) {
      kept.pollFirstEntry();
    }
    cases.values().removeIf(one -> one.state != State.WRONG && isGone(one.doubt));
  }

  /** The position above which a copy's history is still needed. */
  long keptAfter(String copy) {
    return kept.values().stream()
        .filter(window -> window.positions.containsKey(copy))
        .findFirst()
        .orElse(windows.verified())
        .own(copy);
  }

  void hear(ReadDoubt doubt) {
    String name = doubt.reads().subject() + doubt.until();
    cases.computeIfAbsent(name, none -> new Case(doubt, loop.nanoTime())).doubt = doubt;
  }

  boolean isIdle() {
    return cases.values().stream().allMatch(one -> one.state == State.DONE);
  }

  /** {@code checked} gives the window through which a copy's history has passed every check. */
  void advance(ToLongFunction<String> checked) {
    long asking = cases.values().stream().filter(one -> one.state == State.ASKING).count();
    for (Case one : List.copyOf(cases.values())) {
      if (one.state == State.NEW
          && asking < MAX_ASKING
          && one.through() <= checked.applyAsLong(one.copy())) {
        asking++;
        ask(one);
      } else if (one.state == State.WRONG && isDue(one, checked)) {
        one.state = State.DONE;
        long after = one.doubt.since().floor();
        long through = Math.max(after + 1, windows.latestPosition());
        Exhibit exhibit = new Exhibit.Reads(one.doubt.reads(), after, through);
        keeper.file(List.of(exhibit), Check.PROBE, keeper.now(), List.of());
      }
    }
  }

  private boolean isDue(Case one, ToLongFunction<String> checked) {
    return one.through() <= windows.verified().ordinal()
        || (loop.nanoTime() - one.heardAt > PATIENCE_NANOS
            && auditors.layout().kind(one.copy()).history() == CopyKind.History.OWN
            && one.through() <= checked.applyAsLong(one.copy()));
  }

  private boolean isGone(ReadDoubt doubt) {
    return start(doubt) < kept.firstKey();
  }

  /** A failover may have taken back the heartbeat that was shown, but not the one before it. */
  private static long start(ReadDoubt doubt) {
    return doubt.since().ordinal() - 1;
  }

  private void ask(Case one) {
    List<Piece> pieces = history(one);
    KeyRange account = KeyRange.single(one.row().key());
    one.state = pieces.isEmpty() ? State.DONE : State.ASKING;
    if (!pieces.isEmpty()) {
      ReadDoubt.Slot receipt = Objects.requireNonNull(one.doubt.receipt());
      KeyRange slot = KeyRange.single(receipt.key());
      loop.when(
          Futures.all(List.of(auditors.captured(pieces, account), auditors.captured(pieces, slot))),
          (histories, failure) -> {
            boolean wrong =
                failure == null
                    && neverGoesBack(
                        histories.get(0).changesIn(account),
                        committedAt(histories.get(1).changesIn(slot), receipt),
                        one.row());
            one.state = wrong ? State.WRONG : State.DONE;
          });
    }
  }

  /**
   * The pieces between a doubt's heartbeats. There are none if any is missing, if they have only
   * net changes, or if the copy showed a heartbeat of a branch that a failover dropped.
   */
  private List<Piece> history(Case one) {
    Window end = kept.get(one.doubt.until().ordinal());
    if (!auditors.layout().listsCommits(one.copy())
        || isGone(one.doubt)
        || end == null
        || !end.heartbeat.equals(one.doubt.until())) {
      return List.of();
    }
    List<Piece> pieces = new ArrayList<>();
    for (Window window : kept.subMap(start(one.doubt), false, end.ordinal(), true).values()) {
      TalliedRead read = window.histories.getOrDefault(one.copy(), TalliedRead.GAP);
      if (read.isGap()) {
        return List.of();
      }
      pieces.addAll(read.pieces());
    }
    pieces.sort(Comparator.comparingLong(Piece::after));
    return pieces;
  }

  /** Where a slot's history first has a receipt; 0 if it does not. */
  private static long committedAt(Changes slot, ReadDoubt.Slot receipt) {
    return IntStream.range(0, slot.size())
        .filter(i -> Receipt.reached(Receipt.read(slot.before(), i)) < receipt.reached())
        .filter(i -> Receipt.reached(Receipt.read(slot.after(), i)) == receipt.reached())
        .mapToLong(slot.versions()::get)
        .findFirst()
        .orElse(0);
  }

  /**
   * Whether the history has the leg in the commit of its receipt, and no later change leaves the
   * balance that was read. Another transfer may have made the same change.
   */
  private static boolean neverGoesBack(Changes history, long commit, WrongReads.Row read) {
    int leg =
        IntStream.range(0, history.size())
            .filter(i -> history.versions().get(i) == commit)
            .filter(i -> Objects.equals(Text.of(history.before(), i), read.got()))
            .filter(i -> Objects.equals(Text.of(history.after(), i), read.right()))
            .findFirst()
            .orElse(-1);
    return leg >= 0
        && IntStream.range(leg, history.size())
            .noneMatch(i -> Objects.equals(Text.of(history.after(), i), read.got()));
  }
}
