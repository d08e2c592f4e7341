package io.ledgerwatch.audit.join;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Receipts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The receipts of the latest windows. Where replies carry no position, only these can say where a
 * commit was before the store lost it.
 */
public final class RecentReceipts {
  /** About 17 hours. A window takes over 200 bytes, even if it has no receipts. */
  static final int MOST_WINDOWS = 250_000;

  private final long budget;
  private final Deque<Window> windows = new ArrayDeque<>();
  private long size;
  private long through;
  private boolean fromTheStart;
  private boolean interrupted;

  /** {@code follows} if no window was left out just before it. */
  private record Window(List<Receipts> receipts, boolean placed, boolean follows) {
    long size() {
      return receipts.stream().mapToLong(Receipts::size).sum();
    }

    Stream<Place> places() {
      return receipts.stream()
          .flatMap(
              some ->
                  IntStream.range(0, some.size())
                      .mapToObj(i -> new Place(some.id(i), some.positions().get(i))));
    }
  }

  /** A transfer, and the position at which the members showed it. */
  public record Place(TransferId id, long position) {}

  /** Keeps about {@code budget} receipts; {@code fromTheStart} if none came before the first. */
  public RecentReceipts(long budget, boolean fromTheStart) {
    this.budget = budget;
    this.fromTheStart = fromTheStart;
  }

  /** Keeps what fits into a sixth of the heap, at 40 bytes each. */
  public static RecentReceipts withinTheHeap(boolean fromTheStart) {
    return new RecentReceipts(
        Math.min(2_000_000, Runtime.getRuntime().maxMemory() / 6 / 40), fromTheStart);
  }

  /**
   * Takes the next window; {@code placed} if its positions are the members'. One that is not can
   * still show that its transfers survived.
   */
  public void add(List<Receipts> receipts, boolean placed) {
    windows.add(new Window(receipts, placed, !interrupted));
    interrupted = false;
    for (Receipts some : placed ? receipts : List.<Receipts>of()) {
      for (int i = 0; i < some.size(); i++) {
        through = Math.max(through, some.positions().get(i));
      }
    }
    size += windows.getLast().size();
    while (size > budget || windows.size() > MOST_WINDOWS) {
      size -= windows.remove().size();
      fromTheStart = false;
    }
  }

  /** Notes that a window cannot be given. */
  public void interrupt() {
    interrupted = true;
  }

  /** The latest transfers, the last first, as far back as none is left out or has no place. */
  public List<Place> latest() {
    List<Place> places = new ArrayList<>();
    for (Window window : windows) {
      if (!window.follows || (!window.placed && window.size() > 0)) {
        places.clear();
      }
      if (window.placed) {
        window.places().forEach(places::add);
      }
    }
    places.sort(Comparator.comparingLong(Place::position).reversed());
    return places;
  }

  /** The position of the last transfer that it has, or 0. */
  public long through() {
    return through;
  }

  /** The transfers above one position and up to another, as far as none is left out. */
  public List<Place> between(long after, long last) {
    List<Place> places = new ArrayList<>();
    boolean unbroken = fromTheStart;
    for (Window window : windows) {
      unbroken &= window.follows && (window.placed || window.size() == 0);
      List<Place> own = window.placed ? window.places().toList() : List.of();
      unbroken |= own.stream().anyMatch(place -> place.position <= after);
      if (unbroken) {
        own.stream()
            .filter(place -> place.position > after && place.position <= last)
            .forEach(places::add);
      }
    }
    return places;
  }

  /** Those of some transfers whose place it has. */
  public List<Place> places(Set<TransferId> ids) {
    return windows.stream()
        .filter(window -> window.placed && !ids.isEmpty())
        .flatMap(window -> window.receipts.stream())
        .flatMap(
            receipts ->
                IntStream.range(0, receipts.size())
                    .filter(i -> ids.contains(receipts.id(i)))
                    .mapToObj(i -> new Place(receipts.id(i), receipts.positions().get(i))))
        .toList();
  }

  /** The first transfer that is gone, unless an earlier one may be unknown or it has no place. */
  public Optional<Place> firstLost(Predicate<TransferId> isLost) {
    boolean earlierSurvived = fromTheStart;
    for (Window window : windows) {
      earlierSurvived &= window.follows;
      Place first = null;
      for (Receipts receipts : window.receipts) {
        for (int i = 0; i < receipts.size(); i++) {
          long position = receipts.positions().get(i);
          if ((first == null || position < first.position) && isLost.test(receipts.id(i))) {
            first = new Place(receipts.id(i), position);
          }
        }
      }
      if (first != null) {
        return earlierSurvived && window.placed ? Optional.of(first) : Optional.empty();
      }
      earlierSurvived |= window.size() > 0;
    }
    return Optional.empty();
  }
}
