package io.ledgerwatch.harness.facts;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The heartbeats between two terms of the {@link Chain}: a member's history shows that an
 * acknowledged one was built on them, though nobody is known to have heard their replies. They may
 * have taken the place of a term's last ones.
 *
 * @param heartbeats by ordinal
 */
public record Unanswered(List<Heartbeat> heartbeats) implements Part<Unanswered> {
  public static final Unanswered NONE = new Unanswered(List.of());

  private static final int MAX_HEARTBEATS = 10_000;

  private static final Comparator<Heartbeat> ORDER =
      Comparator.comparingLong(Heartbeat::ordinal)
          .thenComparingLong(Heartbeat::nonce)
          .thenComparingLong(Heartbeat::floor);

  /**
   * Follows the last acknowledged heartbeat of some history back, for as long as each change
   * replaced what the one before it left, and no further than the run's first. A member that lags
   * lists the last run's heartbeats too, and the deletion that ended them.
   *
   * @param changes those of the heartbeat's row, in order
   */
  public static Unanswered in(Changes changes, Predicate<Heartbeat> acknowledged, Chain known) {
    int at = changes.size() - 1;
    while (at >= 0 && !acknowledged.test(Heartbeat.read(changes.after(), at))) {
      at--;
    }
    List<Heartbeat> found = new ArrayList<>();
    for (; at == 0 || (at > 0 && changes.before().same(at, changes.after(), at - 1)); at--) {
      Heartbeat replaced = Heartbeat.read(changes.before(), at);
      if (replaced.ordinal() == 0
          || replaced.isOfAnotherRunThan(Heartbeat.read(changes.after(), at))) {
        break;
      }
      if (known.terms().stream().noneMatch(term -> tells(term, replaced))) {
        found.add(replaced);
      }
    }
    return NONE.merge(new Unanswered(found));
  }

  /** A rival to one within a term leads on to a rival to that term's last, which is kept. */
  private static boolean tells(Chain.Term term, Heartbeat heartbeat) {
    return term.builtOn().equals(heartbeat)
        || term.last().equals(heartbeat)
        || (term.builtOn().ordinal() < heartbeat.ordinal()
            && heartbeat.ordinal() < term.last().ordinal());
  }

  @Override
  public Unanswered merge(Unanswered other) {
    List<Heartbeat> both =
        Stream.concat(heartbeats.stream(), other.heartbeats.stream())
            .distinct()
            .sorted(ORDER)
            .toList();
    return new Unanswered(both.stream().skip(Math.max(0, both.size() - MAX_HEARTBEATS)).toList());
  }

  @Override
  public List<Unanswered> slices() {
    return Stream.concat(
            Stream.of(NONE), Buckets.of(heartbeats, Heartbeat::ordinal, Unanswered::new))
        .toList();
  }

  /** Whether it may have let its earliest heartbeats go. */
  boolean isFull() {
    return heartbeats.size() == MAX_HEARTBEATS;
  }

  /** The first of them that has the ordinal of a term's last heartbeat, and is another. */
  Optional<LossExhibit.Fork> fork(Chain chain) {
    if (heartbeats.isEmpty()) {
      return Optional.empty();
    }
    Map<Long, Heartbeat> ends = new HashMap<>();
    chain.terms().forEach(term -> ends.put(term.last().ordinal(), term.last()));
    return heartbeats.stream()
        .map(one -> new LossExhibit.Fork(ends.getOrDefault(one.ordinal(), one), one))
        .filter(fork -> !fork.acknowledged().equals(fork.builtOn()))
        .findFirst();
  }
}
