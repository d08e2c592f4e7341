package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.harness.capture.ReceiptSource;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, for one reader of receipts, the copy from which each window's are taken. Agreement
 * extends the result to the other copies.
 */
final class ReceiptCursor {
  /**
   * How long the first member is waited for, since its positions are the ones that findings use.
   */
  private static final long PREFERENCE_NANOS = Duration.ofMillis(400).toNanos();

  /** How long the other copies are waited for, where those that were read have lost a window. */
  private static final long LAST_HOPE_NANOS = Duration.ofSeconds(4).toNanos();

  /** Up to a window, from a copy; or with none, past windows of which no copy has the history. */
  record Step(Window end, @Nullable String copy) {}

  private final Loop loop;
  private final Layout layout;
  private final Windows windows;
  private final List<String> preferred;
  private final Map<String, ReceiptSource.Lack> failed = new HashMap<>();

  private long at;
  private boolean stranded;

  ReceiptCursor(Loop loop, Layout layout, Windows windows, long after) {
    this.loop = loop;
    this.layout = layout;
    this.windows = windows;
    preferred =
        Stream.concat(layout.members().stream(), layout.copies().stream()).distinct().toList();
    at = after;
  }

  /** The last window whose receipts have been taken. */
  long at() {
    return at;
  }

  void moveTo(long window) {
    if (window != at) {
      at = window;
      failed.clear();
    }
  }

  /** Whether the next window's receipts are gone from the auditors and from the store. */
  boolean isStranded() {
    return stranded;
  }

  /**
   * Notes that a copy's next receipts could not be had. Once all have failed, each is tried again.
   */
  void fail(String copy, ReceiptSource.Lack lack) {
    failed.put(copy, lack);
    if (!hasAnotherSource()) {
      stranded = failed.containsValue(ReceiptSource.Lack.COLLECTED);
      failed.clear();
    }
  }

  /**
   * The step after a window. {@code readThrough} is the one that every copy has been read through.
   */
  Optional<Step> next(long after, long readThrough) {
    for (Window window : windows.after(after)) {
      String copy = source(after, window);
      if (copy != null) {
        return layout.hasMembersPositions(copy)
                || loop.nanoTime() - window.readAt > PREFERENCE_NANOS
            ? Optional.of(new Step(window, copy))
            : Optional.empty();
      }
      if (after == at && !failed.isEmpty()) {
        break;
      }
      // No copy's history starts there, and none is still to come.
      boolean noneToCome =
          window.ordinal() <= readThrough && window.histories.size() == layout.copies().size();
      if (noneToCome || isLost(window)) {
        return Optional.of(new Step(window, null));
      }
    }
    return Optional.empty();
  }

  /** Lost history bars a pass, and a copy that stays silent must not hold up a finding too. */
  private boolean isLost(Window window) {
    return window.histories.values().stream().anyMatch(history -> !history.covers())
        && loop.nanoTime() - window.readAt > LAST_HOPE_NANOS;
  }

  /** Whether a copy that has not failed has the next window. */
  private boolean hasAnotherSource() {
    return windows.after(at).stream().limit(1).anyMatch(window -> source(at, window) != null);
  }

  private @Nullable String source(long after, Window window) {
    return preferred.stream()
        .filter(copy -> !window.histories.getOrDefault(copy, TalliedRead.GAP).isGap())
        .filter(copy -> after != at || !failed.containsKey(copy))
        .filter(copy -> windows.commonStart(window, List.of(copy)).ordinal() == after)
        .findFirst()
        .orElse(null);
  }
}
