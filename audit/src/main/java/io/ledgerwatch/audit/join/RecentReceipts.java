package io.ledgerwatch.audit.join;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Receipts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The receipts of the latest windows. Where replies carry no position, only these can say where a
 * commit was before the store lost it.
 */
public final class RecentReceipts {
  private final long budget;
  private final Deque<List<Receipts>> windows = new ArrayDeque<>();
  private long size;
  private boolean fromTheStart;

  /** A transfer, and the position at which the members showed it. */
  public record Place(TransferId id, long position) {}

  /** Keeps about {@code budget} receipts; {@code fromTheStart} if none came before the first. */
  public RecentReceipts(long budget, boolean fromTheStart) {
    this.budget = budget;
    this.fromTheStart = fromTheStart;
  }

  public void add(List<Receipts> window) {
    windows.add(window);
    size += sizeOf(window);
    while (size > budget) {
      size -= sizeOf(windows.remove());
      fromTheStart = false;
    }
  }

  /** Forgets all, because a window cannot be given. */
  public void interrupt() {
    windows.clear();
    size = 0;
    fromTheStart = false;
  }

  /** The first transfer that is gone, unless an earlier one may have been forgotten. */
  public Optional<Place> firstLost(Predicate<TransferId> isLost) {
    boolean earlierSurvived = fromTheStart;
    for (List<Receipts> window : windows) {
      Place first = null;
      for (Receipts receipts : window) {
        for (int i = 0; i < receipts.size(); i++) {
          long position = receipts.positions().get(i);
          if ((first == null || position < first.position) && isLost.test(receipts.id(i))) {
            first = new Place(receipts.id(i), position);
          }
        }
      }
      if (first != null) {
        return earlierSurvived ? Optional.of(first) : Optional.empty();
      }
      earlierSurvived |= sizeOf(window) > 0;
    }
    return Optional.empty();
  }

  private static long sizeOf(List<Receipts> window) {
    return window.stream().mapToLong(Receipts::size).sum();
  }
}
