package io.ledgerwatch.cli.fault;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.cli.plan.Plan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives the schedule the times of the faults that have an {@code after}. One thread uses it. */
final class Cues {
  private final Plan plan;
  private final Schedule schedule;
  private final StoreStateWaits vigils;
  private final Consumer<Reason> unwell;
  private final Set<Integer> struck = new HashSet<>();

  /**
   * The faults that have yet to see the cluster well, and last the end of the list: load goes on
   * until the cluster has recovered from them all.
   */
  private final Deque<Integer> ahead = new ArrayDeque<>();

  private @Nullable StoreStateWait vigil;
  private long waitsSinceMillis;
  private boolean abandoned;

  Cues(Plan plan, Schedule schedule, StoreStateWaits vigils, Consumer<Reason> unwell) {
    this.plan = plan;
    this.schedule = schedule;
    this.vigils = vigils;
    this.unwell = unwell;
    int faults = plan.faults().size();
    IntStream.range(0, faults).filter(i -> after(i) == Plan.After.READY).forEach(ahead::add);
    if (!ahead.isEmpty()) {
      ahead.add(faults);
    }
    struck(-1, 0);
  }

  void struck(int index, long millis) {
    if (struck.add(index) && after(index + 1) == Plan.After.PREVIOUS) {
      schedule.cue(index + 1, millis);
    }
  }

  /**
   * Goes on after the faults that an earlier launcher has applied. One that it left in force keeps
   * its time, so that the schedule gives it again, to be ended.
   */
  void takeUp(FaultRecordBook book, long nowMillis) {
    List<Integer> applied = book.known().applied();
    applied.forEach(index -> struck(index, nowMillis));
    for (int index : applied) {
      if (after(index) != null) {
        ahead.remove(index);
        long delay = plan.faults().get(index).at().toMillis();
        book.of(index + 1).values().stream()
            .filter(deed -> deed.untilMillis() == null)
            .findFirst()
            .ifPresentOrElse(
                deed -> schedule.cue(index, deed.atMillis() - delay), () -> schedule.skip(index));
      }
    }
  }

  /**
   * While {@code busy}, some fault is still to be ended, and the cluster is not expected to be
   * well.
   *
   * @param begun the faults whose time has come, also those that this launcher came too late for
   */
  void advance(long nowMillis, long committedMillis, boolean busy, Set<Integer> begun) {
    Integer next = ahead.peek();
    if (next == null || busy || IntStream.range(0, next).anyMatch(i -> isYetToCome(i, begun))) {
      vigil = null;
      return;
    }
    if (vigil == null) {
      vigil = vigils.forReadiness();
      waitsSinceMillis = nowMillis;
    }
    Duration patience = plan.pass().maxPause();
    if (vigil.isOver(nowMillis, committedMillis)) {
      schedule.cue(ahead.remove(), nowMillis);
      vigil = null;
    } else if (nowMillis - waitsSinceMillis > patience.toMillis() && vigil.lack().isPresent()) {
      String when = ahead.size() == 1 ? "after the last fault" : "for faults[" + next + "]";
      unwell.accept(ReadyCommand.neverCame(patience, when, vigil.lack().orElseThrow()));
      ahead.clear();
      abandoned = true;
    }
  }

  /** For how long it has now waited for the cluster to be well, with no fault in force. */
  Duration waited(long nowMillis) {
    return Duration.ofMillis(vigil == null ? 0 : nowMillis - waitsSinceMillis);
  }

  /** Whether the cluster stayed unwell, so that the rest of the list will never come. */
  boolean abandoned() {
    return abandoned;
  }

  /** Whether a fault that waits for the store has yet to strike, or the store to recover. */
  boolean pending() {
    return !ahead.isEmpty()
        || IntStream.range(0, plan.faults().size())
            .anyMatch(i -> plan.faults().get(i).waitsForStore() && !struck.contains(i));
  }

  /** One that recurs is never over, so nothing waits for it. */
  private boolean isYetToCome(int index, Set<Integer> begun) {
    return plan.faults().get(index).every() == null
        && !struck.contains(index)
        && !begun.contains(index);
  }

  private Plan.@Nullable After after(int index) {
    return index < plan.faults().size() ? plan.faults().get(index).after() : null;
  }
}
