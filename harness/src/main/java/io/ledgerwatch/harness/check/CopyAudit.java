package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one copy through the windows: finds each heartbeat on it, has its history and snapshots
 * read, and hands them to the checks in order. Each copy goes at its own pace, so one that is down
 * holds up no other.
 */
final class CopyAudit {
  private static final int WINDOWS_IN_FLIGHT = 4;

  /** The history of a copy above a position and up to a window's heartbeat. */
  private static final class Stretch {
    final Window end;
    final long after;
    boolean started;
    @Nullable TalliedRead reading;

    Stretch(Window end, long after) {
      this.end = end;
      this.after = after;
    }
  }

  private final Loop loop;
  private final Windows windows;
  private final Checks checks;
  private final String copy;
  private final boolean oldReads;
  private final CopyReader reader;
  private final Runnable moved;
  private final Consumer<Window> snapshotAdded;
  private final Deque<Stretch> unchecked = new ArrayDeque<>();
  private final Deque<Window> unsnapped = new ArrayDeque<>();

  /** The last heartbeat found on the copy, and its position. */
  private long found;

  private long position;
  private Heartbeat anchor;
  private boolean finding;
  private boolean unsnappedGap;

  /** A window whose snapshot it has missed for lack of the heartbeat, until it has another. */
  private @Nullable Window missed;

  private Window checked;
  private @Nullable TalliedRead nextSnapshot;
  private boolean snapping;
  private Window snapped;
  private long snapshotNanos;

  /** The quicker of the last two readings, as one may have waited out an absence. */
  private long usualNanos;

  CopyAudit(
      Loop loop,
      Windows windows,
      Checks checks,
      String copy,
      boolean oldReads,
      CopyReader reader,
      Runnable moved,
      Consumer<Window> snapshotAdded) {
    this.loop = loop;
    this.windows = windows;
    this.checks = checks;
    this.copy = copy;
    this.oldReads = oldReads;
    this.reader = reader;
    this.moved = moved;
    this.snapshotAdded = snapshotAdded;
    checked = windows.verified();
    snapped = checked;
    found = checked.ordinal();
    position = checked.own(copy);
    anchor = checked.heartbeat;
  }

  String trouble() {
    return reader.trouble();
  }

  long snapshotNanos() {
    return snapshotNanos;
  }

  /** A number that grows with each step towards a window, and stands still from there. */
  long headway(long window) {
    return Math.min(window, checkedThrough())
        + Math.min(window, historyThrough())
        + (checkedThrough() < window ? reader.scanned() : 0);
  }

  boolean owesSnapshot() {
    return !unsnapped.isEmpty();
  }

  /** The window through which its history has been checked, or passed over. */
  long historyThrough() {
    return checked.ordinal();
  }

  /** The same, with every snapshot up to there. */
  long checkedThrough() {
    return unsnapped.stream()
        .limit(2)
        .mapToLong(one -> one.ordinal() - 1)
        .reduce(historyThrough(), Math::min);
  }

  /** Checks the next window by an earlier leader's tallies. Nothing may have been read yet. */
  void recall(Window window, PassedWindow.Read read) {
    Layout layout = reader.auditors().layout();
    reach(window, read.through());
    checked = window;
    Piece history = Piece.history(copy, KeyRange.ALL, read.after(), position);
    checks.history(copy, window, new TalliedRead(layout.split(history), read.history()));
    if (read.snapshot() == null) {
      if (window.snapshot) {
        unsnapped.add(window);
      }
    } else {
      unsnapped.clear();
      snapped = window;
      Piece accounts = Piece.snapshot(copy, KeyRange.table(Keys.ACCOUNTS), position);
      checks.snapshot(copy, window, new TalliedRead(layout.split(accounts), read.snapshot()));
    }
  }

  private void reach(Window window, long own) {
    window.positions.put(copy, own);
    found = window.ordinal();
    position = own;
    anchor = window.heartbeat;
  }

  /** Makes the checks that can be made, and starts the reads that may start. */
  void advance() {
    while (!unchecked.isEmpty() && unchecked.element().reading != null) {
      Stretch stretch = unchecked.remove();
      TalliedRead reading = Objects.requireNonNull(stretch.reading);
      checks.history(copy, stretch.end, reading);
      checked = stretch.end;
      unsnappedGap |= reading.isGap();
    }
    // The first snapshot after a gap can be held only against the others'.
    if (unsnappedGap && !unsnapped.isEmpty()) {
      unsnapped.element().common = true;
      unsnappedGap = false;
    }
    // Behind a slow link, more windows must be on their way at once to keep up with new ones.
    unchecked.stream()
        .limit((long) WINDOWS_IN_FLIGHT + reader.auditors().patience().tenthsAway(copy))
        .filter(stretch -> !stretch.started)
        .forEach(this::read);
    if (nextSnapshot != null && unsnapped.element().ordinal() <= historyThrough()) {
      Window taken = unsnapped.remove();
      // Continuity then reaches from the snapshot before it to the one after.
      if (!nextSnapshot.isGap()) {
        checks.snapshot(copy, taken, nextSnapshot);
      }
      nextSnapshot = null;
      snapping = false;
    }
    if (!snapping && !unsnapped.isEmpty()) {
      while (unsnapped.size() > 1 && isNeedless(unsnapped.element())) {
        unsnapped.remove();
      }
      snap(unsnapped.element());
    }
    if (!finding && windows.last().ordinal() > found) {
      finding = true;
      MissingHeartbeats outrunning =
          new MissingHeartbeats(loop, windows, reader.auditors(), copy, found, position);
      reader.heartbeats(position, anchor, this::isAwaited, outrunning::standIn, this::take);
    }
  }

  /**
   * Without old reads, each snapshot that is owed would be the same present rows, rolled back. And
   * a copy that is behind catches up only if it moves on by more than a reading takes.
   */
  private boolean isNeedless(Window window) {
    return !window.common && (!oldReads || window.markedAt - snapped.markedAt < 2 * usualNanos);
  }

  private boolean isAwaited(Heartbeat heartbeat) {
    return windows.after(Math.max(found, heartbeat.ordinal() - 1)).stream()
        .limit(1)
        .anyMatch(window -> window.heartbeat.equals(heartbeat));
  }

  private void take(Map<Heartbeat, Long> shown) {
    for (Window window : windows.after(found)) {
      Long own = shown.get(window.heartbeat);
      // Of heartbeats that share a position, the first ends a window and the others merge into the
      // next.
      if (own != null && own > position) {
        unchecked.add(new Stretch(window, position));
        if (window.snapshot) {
          unsnapped.add(window);
        }
        long before = found;
        reach(window, own);
        makeUpSnapshot(before, window);
      }
    }
    finding = false;
    moved.run();
  }

  /**
   * A follower that applies several heartbeats at once shows only one of them. Progress needs a
   * snapshot that all copies have, so the others take one where it can.
   */
  private void makeUpSnapshot(long before, Window shown) {
    if (!reader.auditors().layout().mayGroup(copy)) {
      return;
    }
    for (Window passed : windows.after(before)) {
      if (passed.ordinal() < shown.ordinal() && passed.snapshot) {
        missed = missed != null && missed.common ? missed : passed;
        windows.keepSpares();
      }
    }
    if (missed != null && (shown.snapshot || shown.spare)) {
      shown.common |= missed.common;
      shown.scanned.addAll(missed.scanned);
      missed = null;
      if (!shown.snapshot) {
        shown.snapshot = true;
        snapshotAdded.accept(shown);
      }
    }
  }

  /** Takes a window that has been given a snapshot after it was marked. */
  void oweSnapshot(Window window) {
    if (window.positions.containsKey(copy)) {
      Window begun = snapping ? unsnapped.remove() : null;
      List<Window> owed =
          Stream.concat(unsnapped.stream(), Stream.of(window))
              .sorted(Comparator.comparingLong(Window::ordinal))
              .toList();
      unsnapped.clear();
      Stream.concat(Stream.ofNullable(begun), owed.stream()).forEach(unsnapped::add);
    }
  }

  private void read(Stretch stretch) {
    stretch.started = true;
    reader.read(
        Piece.history(copy, KeyRange.ALL, stretch.after, stretch.end.own(copy)),
        reading -> {
          stretch.reading = reading;
          moved.run();
        });
  }

  private void snap(Window window) {
    snapping = true;
    snapped = window;
    long startedAt = loop.nanoTime();
    Consumer<TalliedRead> accountsRead;
    if (window.scanned.contains(copy)) {
      accountsRead = new SlotScan(loop, reader, copy, window, this::takeSnapshot)::accountsRead;
    } else {
      accountsRead = this::takeSnapshot;
    }
    Piece accounts = Piece.snapshot(copy, KeyRange.table(Keys.ACCOUNTS), window.own(copy));
    List<TalliedRead> first = new ArrayList<>();
    reader.read(
        accounts,
        first::add,
        reading -> {
          long took = loop.nanoTime() - startedAt;
          usualNanos = Math.min(snapshotNanos, took);
          snapshotNanos = took;
          if (reading.isGap() && reader.auditors().layout().split(accounts).size() > 1) {
            PartSnapshot.gather(
                reader, accounts, part -> accountsRead.accept(judged(window, first, part)));
          } else {
            accountsRead.accept(reading);
          }
        });
  }

  private TalliedRead judged(Window window, List<TalliedRead> first, PartSnapshot part) {
    first.stream()
        .filter(answer -> !part.repeats(answer))
        .forEach(answer -> checks.pieceOfSnapshot(copy, window, answer));
    TalliedRead whole = part.whole();
    if (whole.isGap()) {
      part.served().forEach(piece -> checks.pieceOfSnapshot(copy, window, piece));
    }
    return whole;
  }

  private void takeSnapshot(TalliedRead accounts) {
    nextSnapshot = accounts;
    moved.run();
  }
}
