package io.ledgerwatch.mvstore;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The pins of one node, and how far they let it collect.
 *
 * <p>A node that was away may have missed a pin. So every pin call also tells it the lowest pin
 * that other nodes hold, and it acts on a higher pin only after a delay, in which that news and the
 * missed orders reach it.
 */
final class PinBook {
  static final long UNPINNED = Long.MAX_VALUE;
  private static final int DELAY_TICKS = 5;

  private final Map<String, Pin> pins = new HashMap<>();
  private final Deque<Long> recent = new ArrayDeque<>(Collections.nCopies(DELAY_TICKS, 0L));
  private long hinted = UNPINNED;
  private boolean everPinned;

  private record Pin(long version, long endNanos) {}

  /** Takes the orders that make up the rest of a message. */
  void take(In orders, long nowNanos) {
    take(orders, Numbering.PLAIN, nowNanos);
  }

  /** The same, for orders that name positions. */
  void take(In orders, Numbering numbering, long nowNanos) {
    while (orders.remaining() > 0) {
      PinOrder order = PinOrder.read(orders);
      if (order.leaseNanos() == 0) {
        pins.remove(order.name());
      } else {
        everPinned = true;
        pins.merge(
            order.name(),
            new Pin(numbering.version(order.version()), nowNanos + order.leaseNanos()),
            (old, renewed) -> new Pin(Math.max(old.version, renewed.version), renewed.endNanos));
      }
    }
  }

  /**
   * Holds a version until the next hint, or until this node has no pin left. A caller that has
   * heard no node yet gives {@link #UNPINNED}, which is no news. Hints are never passed on, so they
   * cannot keep each other up.
   */
  void hint(long version) {
    if (version != UNPINNED) {
      hinted = version;
      recent.add(Math.min(recent.removeLast(), version));
    }
  }

  /** The orders that would make this book again. */
  Out orders(long nowNanos) {
    Out out = new Out();
    pins.forEach(
        (name, pin) ->
            new PinOrder(name, pin.version, Math.max(0, pin.endNanos - nowNanos)).write(out));
    return out;
  }

  long lowest() {
    return pins.values().stream().mapToLong(Pin::version).min().orElse(UNPINNED);
  }

  /**
   * Ends leases, and returns the version below which nobody needs history: 0 before the first pin,
   * and {@link #UNPINNED} once all pins are gone.
   */
  long tick(long nowNanos) {
    pins.values().removeIf(pin -> pin.endNanos - nowNanos <= 0);
    hinted = pins.isEmpty() ? UNPINNED : hinted;
    recent.remove();
    recent.add(everPinned ? Math.min(lowest(), hinted) : 0);
    return Collections.min(recent);
  }
}
