package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.store.Adapters;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Story;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * What a campaign knows of whether its store elects: the adapter's word, or else what a long hold
 * has shown. Any thread may call it.
 */
final class Electorate {
  private final Optional<Electing> told;
  private Optional<Electing> seen = Optional.empty();

  Electorate(Optional<Electing> told) {
    this.told = told;
  }

  static Electorate of(Plan.Store store) {
    if (store.endpoints().size() == 1) {
      return new Electorate(Optional.of(Electing.NEVER));
    }
    try {
      return new Electorate(
          Adapters.asking("store", () -> Adapters.of(store).electing(store.settings())));
    } catch (StoreException notReadyYet) {
      return new Electorate(Optional.empty());
    }
  }

  synchronized Optional<Electing> known() {
    return told.or(() -> seen);
  }

  boolean elects() {
    return known().filter(Electing::elects).isPresent();
  }

  /** Whether a change of leader counts as an election. */
  boolean mayElect() {
    return told.map(Electing::elects).orElse(true);
  }

  synchronized void learn(long elections, List<AppliedFault> faults, List<Story.Lead> leaders) {
    if (elections > 0) {
      seen = Optional.of(Electing.after(FaultDraw.UNKNOWN_LEASE));
    } else if (seen.isEmpty() && faults.stream().anyMatch(fault -> heldInVain(fault, leaders))) {
      seen = Optional.of(Electing.NEVER);
    }
  }

  synchronized Optional<String> leftOut() {
    return seen.filter(one -> told.isEmpty() && !one.elects())
        .map(
            never ->
                "further holds of the leader: no member took over during a long one, so this cluster is taken not to elect");
  }

  /** A leader that a supervisor started again has shown nothing. */
  private static boolean heldInVain(AppliedFault fault, List<Story.Lead> leaders) {
    long middle = (fault.atMillis() + Objects.requireNonNullElse(fault.untilMillis(), 0L)) / 2;
    boolean cameBack =
        Action.of(fault.action()).filter(Action::stops).isPresent()
            && leaders.stream()
                .anyMatch(
                    lead ->
                        lead.node() != null
                            && lead.fromMillis() < middle
                            && lead.toMillis() > middle);
    return fault.detail().contains(AppliedFault.RAN_OUT) && !cameBack;
  }
}
