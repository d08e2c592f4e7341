package io.ledgerwatch.harness.facts;

import java.util.HashMap;
import java.util.Map;

/**
 * Gathers how far an audit has got with each item of the {@link CloseWork}. Every item must have an
 * end, so its amount cannot grow for ever. It should also grow in steps that take far less than
 * {@code pass.max_pause}, or a sound run is given up in the middle of one.
 */
public final class WorkDone {
  private final long window;
  private final Map<String, Long> items = new HashMap<>();

  /** For the work through one heartbeat. */
  public WorkDone(long window) {
    this.window = window;
  }

  public long window() {
    return window;
  }

  /** An item with no amount has not been begun. */
  public WorkDone add(String item, long amount) {
    if (amount > 0) {
      items.put(item, amount);
    }
    return this;
  }

  /**
   * For an item that goes from heartbeat to heartbeat. Those after the last are not on the list.
   */
  public WorkDone through(String item, long ordinal) {
    return add(item, Math.min(window, ordinal));
  }

  public Map<String, Long> items() {
    return items;
  }
}
