package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.capture.Auditors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The stages of an audit at one moment. */
record Stages(Windows windows, Auditors auditors, long delayNanos, long now) {
  /**
   * A look for heartbeats takes three, a window may just miss one look, and reading it takes two.
   */
  private static final int TRIPS_FOR_A_WINDOW = 8;

  List<Stage> of(Map<String, CopyAudit> copies, long joined, long furthest) {
    List<Stage> histories = new ArrayList<>();
    List<Stage> snapshots = new ArrayList<>();
    copies.forEach(
        (copy, audit) -> {
          histories.add(ofCopy(copy, false, audit.historyThrough()));
          snapshots.add(
              ofCopy(copy, true, audit.checkedThrough()).overlapped(audit.overlappedNanos()));
        });
    List<Stage> all = new ArrayList<>(histories);
    all.addAll(snapshots);
    all.add(foremost("history", histories));
    all.add(foremost("snapshots", snapshots));
    // The join takes a window from the first copy that has it, and may have to wait for the last.
    // A new deputy that starts over is no queue either.
    boolean fed =
        joined == furthest && windows.after(joined).stream().limit(1).anyMatch(this::hasReceipts);
    // The join comes after a window has been read, and takes about as many calls.
    all.add(
        stage("ledger", false, furthest, fed ? 0 : now, false).behindALink(2 * nearest(histories)));
    return all;
  }

  private static long nearest(List<Stage> copies) {
    return copies.stream().mapToLong(Stage::linkNanos).min().orElse(0);
  }

  private boolean hasReceipts(Window window) {
    return window.histories.values().stream().anyMatch(reading -> !reading.isGap());
  }

  private Stage ofCopy(String copy, boolean snapshots, long through) {
    String name = (snapshots ? "snapshots of " : "history of ") + copy;
    Duration trip = Duration.ofMillis(100L * auditors.patience().tenthsAway(copy));
    return stage(name, snapshots, through, auditors.excusedAt(copy, snapshots), true)
        .behindALink(TRIPS_FOR_A_WINDOW * trip.toNanos());
  }

  /** A store that commits heartbeats has some copy that shows them, so that one has no excuse. */
  private static Stage foremost(String name, List<Stage> copies) {
    Stage best = copies.stream().min(Comparator.comparingLong(Stage::lagNanos)).orElseThrow();
    return new Stage(name, best.snapshots(), best.reachedAt(), best.lagNanos(), 0, false)
        .behindALink(nearest(copies))
        .overlapped(best.overlappedNanos());
  }

  private Stage stage(
      String name, boolean snapshots, long through, long excusedAt, boolean ofOneCopy) {
    Window reached =
        windows.reach(one -> one.ordinal() <= through, one -> one.snapshot || !snapshots);
    long lag =
        windows.after(through).stream()
            .filter(one -> one.snapshot || !snapshots)
            .findFirst()
            .map(next -> Math.max(1, now - next.markedAt - delayNanos))
            .orElse(0L);
    return new Stage(name, snapshots, reached.markedAt, lag, excusedAt, ofOneCopy);
  }
}
