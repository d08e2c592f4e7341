package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Heartbeat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Says from the acknowledged heartbeats on which side of a fork a copy is, and which side survived.
 * The blame, the count and the list of a loss all follow this one decision.
 *
 * <p>One side <em>went back</em>: it took a heartbeat on top of an older one than the store had
 * acknowledged. The other is <em>intact</em>: it still has that acknowledged one. Ordinals cannot
 * tell them apart, since either side may take more heartbeats. Floors can, because a leader that
 * knows of a fork never raises one.
 */
public final class ForkSides {
  private final List<Chain.Term> terms;

  public ForkSides(Chain chain) {
    terms = chain.terms().stream().filter(term -> term.missed() != null).toList();
  }

  /** Whether a copy that shows this heartbeat is known to have all that the other side missed. */
  public boolean isIntact(Heartbeat shown) {
    return !terms.isEmpty() && terms.stream().allMatch(term -> hasWhatWasMissed(term, shown));
  }

  /** Whether a copy that shows this heartbeat took the very one that made a fork. */
  public boolean forkedAt(Heartbeat shown) {
    return terms.stream().anyMatch(term -> term.last().equals(shown));
  }

  /**
   * Those of some members that are on the surviving side. That is the side that went back, as the
   * store went on with it, unless most of the members have since taken heartbeats on the intact
   * side. A deposed primary that takes writes again does not undo a failover by itself.
   *
   * @param wroteSince whether a member shows a heartbeat that was sent after the fork was known
   * @param all how many members can take writes
   */
  public <M> List<M> survivors(
      List<M> members, Function<M, Heartbeat> shows, Predicate<M> wroteSince, int all) {
    Predicate<M> intact = member -> isIntact(shows.apply(member));
    List<M> returnedTo = members.stream().filter(intact.and(wroteSince)).toList();
    return 2 * returnedTo.size() > all
        ? returnedTo
        : members.stream().filter(intact.negate()).toList();
  }

  private static boolean hasWhatWasMissed(Chain.Term term, Heartbeat shown) {
    Heartbeat missed = term.missed();
    return missed != null
        && (shown.equals(missed)
            || (shown.ordinal() > missed.ordinal()
                && !shown.isOfAnotherRunThan(missed)
                && shown.floor() >= missed.floor()
                && shown.floor() > term.last().floor()));
  }
}
