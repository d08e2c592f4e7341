package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The ledger check of all cells together. Each cell's deputy joins its log group's outcomes with
 * their receipts at its own pace, so a group that has no quorum holds up no other.
 */
public final class IntentLogAudit {
  private final Auditors auditors;
  private final Windows windows;
  private final FactKeeper keeper;
  private final Bookkeeping markers;
  private final List<CellAudit> cells = new ArrayList<>();
  private final ReceiptMemory past;

  IntentLogAudit(
      Loop loop,
      Auditors auditors,
      Windows windows,
      FactKeeper keeper,
      NavigableMap<Long, Join.State> saved,
      int slots,
      IntSupplier heartbeatsSent,
      Runnable moved) {
    this.auditors = auditors;
    this.windows = windows;
    this.keeper = keeper;
    Supplier<Bookkeeping> bookkeeping =
        () -> new Bookkeeping(loop, auditors, windows, keeper, heartbeatsSent, slots);
    markers = bookkeeping.get();
    for (int cell = 0; cell < auditors.cells().count(); cell++) {
      cells.add(
          new CellAudit(
              cell,
              loop,
              auditors,
              windows,
              saved,
              heartbeatsSent,
              bookkeeping.get(),
              this::noteSuspects));
    }
    past =
        new ReceiptMemory(
            loop,
            auditors,
            windows,
            saved.lastKey(),
            saved.lastEntry().getValue().transfers() == 0,
            moved);
  }

  /** The last window whose receipts every cell has joined. */
  public long joined() {
    return Math.min(least(CellAudit::joined), past.through());
  }

  /** The same, but it does not go back when a new deputy starts over. */
  long furthest() {
    return Math.min(least(CellAudit::furthest), past.through());
  }

  /** The last window through which every transfer that can have committed is accounted for. */
  public long cleared() {
    return Math.min(least(CellAudit::cleared), past.through());
  }

  /** The check as it stood at a window, if a new leader could start from there. */
  Optional<Join.State> savedAt(Window window) {
    List<Join.State> parts =
        cells.stream().flatMap(cell -> Stream.ofNullable(cell.savedAt(window.ordinal()))).toList();
    return parts.size() < cells.size() ? Optional.empty() : parts.stream().reduce(Join.State::plus);
  }

  boolean isSavedAt(Window window) {
    return cells.stream().allMatch(cell -> cell.savedAt(window.ordinal()) != null);
  }

  /** For each stream, the sequence number below which every outcome is known. */
  public Map<Long, Long> decided() {
    Map<Long, Long> all = new HashMap<>();
    cells.forEach(cell -> all.putAll(cell.decided()));
    return all;
  }

  /** The first few transfers in a window whose receipts the log contradicts. */
  public List<TransferId> suspects(long window) {
    return cells.stream()
        .flatMap(cell -> cell.suspects(window).stream())
        .sorted(Comparator.comparingLong(Join.Shown::position))
        .map(Join.Shown::id)
        .toList();
  }

  /** Some committed transfers that were due by the last window, and are in none. */
  public List<TransferId> overdue() {
    return cells.stream().flatMap(cell -> cell.overdue().stream()).toList();
  }

  /**
   * Where a copy showed the transfers that were settled with no reply, as far as that is known. One
   * that the store lost before its fence was settled as aborted.
   */
  public Map<TransferId, Long> settledAt() {
    Map<TransferId, Long> all = new HashMap<>();
    cells.forEach(cell -> all.putAll(cell.settledAt()));
    return all;
  }

  /**
   * Whether a committed transfer was recorded only after a window's heartbeat had been
   * acknowledged. False if that is not known.
   */
  public boolean cameAfter(TransferId id, long window) {
    return cellOf(id).cameAfter(id, window);
  }

  /**
   * Tests for the transfers with no reply that cannot have committed ahead of an acknowledged one
   * and been lost with it: they were sent after it, or settled before it was sent.
   */
  public Predicate<TransferId> notInFlightAt(TransferId acknowledged, long position) {
    long next =
        windows.unverified().stream()
            .filter(window -> window.positionInReply >= position)
            .mapToLong(Window::ordinal)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    Map<Long, Long> settled = new HashMap<>();
    windows.unverified().stream()
        .filter(window -> cameAfter(acknowledged, window.ordinal()))
        .forEach(window -> settled.putAll(window.decidedBefore));
    return id -> id.sequence() < settled.getOrDefault(id.stream(), 0L) || cameAfter(id, next);
  }

  /**
   * Whether every receipt up to a position agreed with the log, in the history that led to a
   * heartbeat. Once the store has gone back, the same position can be another commit's.
   */
  public boolean hadJoined(long position, Heartbeat lost) {
    return windows.unverified().stream().anyMatch(window -> window.heartbeat.equals(lost))
        && windows.reach(
                    window ->
                        window.ordinal() <= joined()
                            && window.failure == null
                            && window.readOn().stream().anyMatch(auditors.layout()::isNumbered)
                            && window.histories.values().stream().noneMatch(TalliedRead::isGap),
                    window -> true)
                .positionInReply
            >= position;
  }

  public RecentReceipts past() {
    return past.kept();
  }

  public boolean polledWholeSince(long nanos) {
    return cells.stream().allMatch(cell -> cell.polledWholeSince(nanos));
  }

  /**
   * Whether the next window's receipts are gone from the auditors and from the store, since it was
   * read. Only an audit that reads it anew finds the gap.
   */
  public boolean isStranded() {
    return past.isStranded() || cells.stream().anyMatch(CellAudit::isStranded);
  }

  /** The last window after whose heartbeat the whole log has answered. */
  long polledWindow() {
    return least(CellAudit::polledWindow);
  }

  /**
   * Takes the next steps. {@code readThrough} is the window that every copy has been read through.
   */
  void advance(long readThrough) {
    markers.seekMarkers();
    long mayClear = Math.min(windows.last().ordinal(), markers.clearedThrough());
    cells.forEach(cell -> cell.advance(readThrough, mayClear));
    past.advance(readThrough, least(CellAudit::furthest));
  }

  private CellAudit cellOf(TransferId id) {
    return cells.get(auditors.cells().ofStream(id.stream()));
  }

  private long least(ToLongFunction<CellAudit> window) {
    long least = Long.MAX_VALUE;
    for (CellAudit cell : cells) {
      least = Math.min(least, window.applyAsLong(cell));
    }
    return least;
  }

  /**
   * Marks the windows with receipts that the log contradicts. They are not shared as facts, since
   * this leader may be out of date; if they are real, the next leader finds them too.
   */
  private void noteSuspects(Set<Long> suspect) {
    for (Window window : windows.unverified()) {
      if (window.failure == null && suspect.contains(window.ordinal())) {
        window.failure = new Window.Failure(Check.LEDGER, keeper.now());
      }
    }
  }

  /** The last window that {@link #past} has taken in, or has no need of. */
  long pastThrough() {
    return past.through();
  }
}
