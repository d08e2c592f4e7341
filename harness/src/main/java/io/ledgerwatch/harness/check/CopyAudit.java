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
import java.util.function.ObjLongConsumer;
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

  /** The reading of a window's snapshot. */
  private static final class Scan {
    final Window window;
    long startedAt;
    boolean overlaps;
    @Nullable SlicedScan slices;
    @Nullable TalliedRead accounts;

    Scan(Window window, long startedAt, boolean overlaps) {
      this.overlaps = overlaps;
      this.window = window;
      this.startedAt = startedAt;
    }

    boolean isSliced() {
      return slices != null && !slices.hasStalled();
    }

    /** The time that was lost on slices says nothing of how long a reading takes. */
    void startOver(long now) {
      startedAt = now;
      overlaps = true;
    }
  }

  private final Loop loop;
  private final Windows windows;
  private final Checks checks;
  private final PieceAudit pieces;
  private final String copy;
  private final boolean oldReads;
  private final CopyReader reader;
  private final Runnable moved;
  private final Consumer<Window> snapshotAdded;
  private final Deque<Stretch> unchecked = new ArrayDeque<>();

  /** The snapshots that it owes: those that have been begun, and those that have not. */
  private final Deque<Scan> scans = new ArrayDeque<>();

  private final Deque<Window> unsnapped = new ArrayDeque<>();
  private final ScanOverlap overlap;
  private final ScanSlicing slicing;

  /** The last heartbeat found on the copy, and its position. */
  private long found;

  private long position;
  private Heartbeat anchor;
  private boolean finding;
  private boolean unsnappedGap;

  /** A window whose snapshot it has missed for lack of the heartbeat, until it has another. */
  private @Nullable Window missed;

  private Window checked;
  private Window snapped;
  private long overlappedNanos;

  CopyAudit(
      Loop loop,
      Windows windows,
      Checks checks,
      PieceAudit pieces,
      String copy,
      boolean oldReads,
      CopyReader reader,
      Runnable moved,
      Consumer<Window> snapshotAdded) {
    this.loop = loop;
    this.windows = windows;
    this.checks = checks;
    this.pieces = pieces;
    this.copy = copy;
    this.oldReads = oldReads;
    this.reader = reader;
    this.moved = moved;
    this.snapshotAdded = snapshotAdded;
    overlap = new ScanOverlap(loop.nanoTime());
    slicing = new ScanSlicing(reader.knownScanNanos(), loop.nanoTime());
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
    return overlap.lastNanos();
  }

  /** How long the last snapshot that was checked took, if it began beside another; or 0. */
  long overlappedNanos() {
    return overlappedNanos;
  }

  /** Whether it would begin a new snapshot, though it has not read the last. */
  boolean wantsToOverlap() {
    return !scans.isEmpty() && unsnapped.isEmpty() && mayBegin(false);
  }

  private boolean mayBegin(boolean common) {
    if (scans.isEmpty()) {
      return true;
    }
    long now = loop.nanoTime();
    Scan latest = scans.getLast();
    // A scan that waits for a copy that is away is not slow.
    long age = reader.auditors().scanningNanos(copy, latest.startedAt);
    return latest.accounts == null
        && overlap.isDue(scans.size(), age, common, now)
        && !latest.isSliced()
        && reader.scansAtOnce();
  }

  boolean owesSnapshot() {
    return !scans.isEmpty() || !unsnapped.isEmpty();
  }

  /** The window through which its history has been checked, or passed over. */
  long historyThrough() {
    return checked.ordinal();
  }

  /** The same, with every snapshot up to there. */
  long checkedThrough() {
    return Stream.concat(scans.stream().map(scan -> scan.window), unsnapped.stream().limit(2))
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
    if (unsnappedGap && owesSnapshot()) {
      (scans.isEmpty() ? unsnapped.element() : scans.element().window).common = true;
      unsnappedGap = false;
    }
    // Behind a slow link, more windows must be on their way at once to keep up with new ones.
    unchecked.stream()
        .limit((long) WINDOWS_IN_FLIGHT + reader.auditors().patience().tenthsAway(copy))
        .filter(stretch -> !stretch.started)
        .forEach(this::read);
    checkSnapshots();
    if (!unsnapped.isEmpty() && mayBegin(unsnapped.stream().anyMatch(one -> one.common))) {
      while (unsnapped.size() > 1 && isNeedless(unsnapped.element())) {
        unsnapped.remove();
      }
      snap(unsnapped.remove());
    }
    if (!finding && windows.last().ordinal() > found) {
      finding = true;
      MissingHeartbeats outrunning =
          new MissingHeartbeats(loop, windows, reader.auditors(), copy, found, position);
      long behind = windows.last().ordinal() - found;
      reader.heartbeats(position, anchor, behind, this::isAwaited, outrunning::standIn, this::take);
    }
  }

  private void checkSnapshots() {
    while (!scans.isEmpty()
        && scans.element().accounts != null
        && scans.element().window.ordinal() <= historyThrough()) {
      Scan scan = scans.remove();
      TalliedRead accounts = Objects.requireNonNull(scan.accounts);
      // Continuity then reaches from the snapshot before it to the one after.
      if (!accounts.isGap()) {
        checks.snapshot(copy, scan.window, accounts);
      }
      overlappedNanos = scan.overlaps ? loop.nanoTime() - scan.startedAt : 0;
    }
    Scan next = scans.peek();
    if (next != null && next.slices != null && next.window.ordinal() <= historyThrough()) {
      next.slices
          .check()
          .judge(windows, next.window, moved, wrong -> pieces.fail(copy, next.window, wrong));
    }
  }

  /**
   * Without old reads, each snapshot that is owed would be the same present rows, rolled back. And
   * a copy that is behind catches up only if it moves on by more than a reading takes.
   */
  private boolean isNeedless(Window window) {
    return !window.common
        && (!oldReads || window.markedAt - snapped.markedAt < 2 * overlap.usualNanos());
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
      List<Window> owed =
          Stream.concat(unsnapped.stream(), Stream.of(window))
              .sorted(Comparator.comparingLong(Window::ordinal))
              .toList();
      unsnapped.clear();
      unsnapped.addAll(owed);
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
    snapped = window;
    Scan scan = new Scan(window, loop.nanoTime(), !scans.isEmpty());
    scans.add(scan);
    Consumer<TalliedRead> done =
        read -> {
          scan.accounts = read;
          moved.run();
        };
    Consumer<TalliedRead> accountsRead =
        window.scanned.contains(copy)
            ? new SlotScan(loop, reader, copy, window, done)::accountsRead
            : done;
    Piece accounts = Piece.snapshot(copy, KeyRange.table(Keys.ACCOUNTS), window.own(copy));
    List<TalliedRead> first = new ArrayList<>();
    ObjLongConsumer<TalliedRead> ended =
        (reading, servedNanos) -> {
          long now = loop.nanoTime();
          overlap.ended(now - scan.startedAt, now);
          slicing.ended(scan.slices, servedNanos, now);
          boolean inParts =
              scan.slices != null || reader.auditors().layout().split(accounts).size() > 1;
          if (reading.isGap() && inParts) {
            PartSnapshot.gather(
                reader, accounts, part -> accountsRead.accept(judged(window, first, part)));
          } else {
            accountsRead.accept(reading);
          }
        };
    scan.slices =
        slicing.isDue(loop.nanoTime())
            ? reader.slice(accounts, slicing.patience()).orElse(null)
            : null;
    if (scan.slices == null) {
      reader.scan(accounts, scan.overlaps, first::add, ended);
      return;
    }
    slicing.began();
    Consumer<TalliedRead> next = first::add;
    reader.scan(
        accounts,
        scan.overlaps,
        scan.slices,
        () -> scan.startOver(loop.nanoTime()),
        next.andThen(slice -> moved.run()),
        ended);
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
}
