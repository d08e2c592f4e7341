package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.harness.facts.Duty;
import io.ledgerwatch.harness.facts.Owed;
import java.util.List;

/** Works out from what a store declares which checks a run on it owes, and on which copies. */
final class Duties {
  private Duties() {}

  static Owed of(Store store) {
    List<String> copies = store.copies();
    List<String> counting = copies.stream().filter(copy -> store.drops(copy).isPresent()).toList();
    return Owed.duty(Duty.HISTORY, copies).merge(Owed.duty(Duty.DROPS, counting));
  }
}
