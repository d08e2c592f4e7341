package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.LongForks;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.workload.OperationKind;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Duty;
import io.ledgerwatch.harness.facts.Owed;
import java.util.List;

/**
 * Works out from the plan and what the store declares which checks a run owes, and on which copies.
 */
final class Duties {
  private Duties() {}

  static Owed of(RunSpec spec, Store store) {
    List<String> copies = store.copies();
    List<String> counting = copies.stream().filter(copy -> store.drops(copy).isPresent()).toList();
    List<String> kinds =
        new Workload(spec.bank()).shares().keySet().stream().map(OperationKind::plural).toList();
    return Owed.duty(Duty.HISTORY, copies)
        .merge(kinds.isEmpty() ? Owed.NONE : Owed.duty(Duty.OPERATIONS, kinds))
        .merge(Owed.duty(Duty.DROPS, counting))
        .merge(
            Owed.duty(
                Duty.OWN_TOTAL, OwnTotal.promisedBy(store).stream().map(TotalWatch::name).toList()))
        .merge(
            Owed.duty(
                Duty.STATEMENTS, store.statements().stream().map(BankStatement::copy).toList()))
        .merge(
            Owed.duty(
                Duty.ONE_ORDER,
                store.longForks() == LongForks.FORBIDDEN ? List.of("the store") : List.of()))
        .merge(TableWatch.isOwed(store) ? Owed.duty(Duty.TABLES, List.of("the store")) : Owed.NONE)
        .merge(Owed.noPauseOver(spec.maxPause()));
  }
}
