package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.copy.BlindSpots;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.Slices;
import java.util.ArrayList;
import java.util.List;

/**
 * What a run does not check, as sentences for its report. All of it is known before the load, from
 * the plan, the store's declared abilities and the opening. Everything else is {@link Owed}.
 */
final class Exclusions {
  private Exclusions() {}

  static List<String> of(RunSpec spec, Store store) {
    List<String> all = new ArrayList<>(BlindSpots.of(store));
    for (String copy : store.copies()) {
      store.drops(copy).flatMap(Drops::excluded).ifPresent(words -> all.add(copy + " " + words));
    }
    if (!spec.checks().isEmpty()) {
      all.add(
          "The plan's checks ran now and then, and only on the members. Rows that came and went between two runs of one can have been missed.");
    }
    if (Slices.areNeededAt(spec.rate() == 0 ? spec.likelyRate() : spec.rate())) {
      all.add(
          "Above 64,000 transfers a second, every receipt is read back, but the accounts only in slices. A single balance that was wrong only briefly can have been missed.");
    }
    return all;
  }
}
