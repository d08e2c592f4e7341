package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Intents;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** The one place that decides what is a violation and who is to blame. */
public final class Judge {
  private final Setting setting;
  private final Intents intents;

  public Judge(Setting setting) {
    this.setting = setting;
    this.intents = new Intents(setting.bank());
  }

  public Ruling rule(Exhibit exhibit) {
    if (exhibit instanceof Exhibit.Commit commit) {
      return new CommitRules(setting, intents, commit).rule();
    }
    List<Fault> faults;
    if (exhibit instanceof Exhibit.Row row) {
      faults = new RowRules(setting.bank(), row).faults();
    } else if (exhibit instanceof Exhibit.Listing listing) {
      faults = faults(listing);
    } else {
      faults = faults((Exhibit.Dispute) exhibit);
    }
    return new Ruling(faults, List.of());
  }

  private static List<Fault> faults(Exhibit.Listing listing) {
    if (listing.first().size() == listing.second().size()
        && Set.copyOf(listing.first()).equals(Set.copyOf(listing.second()))) {
      return List.of();
    }
    return List.of(
        new Fault(
            Kind.WRONG_READ,
            List.of(listing.copy()),
            Fault.Blame.NO_COMMIT,
            listing.version() - 1,
            listing.version(),
            List.of(),
            List.of(),
            "Asked twice what that version changed, it gave two answers."));
  }

  private List<Fault> faults(Exhibit.Dispute dispute) {
    Transfer told = dispute.told();
    Transfer settled = dispute.settled();
    if (told.outcome() == Outcome.UNKNOWN
        || settled.outcome() == Outcome.UNKNOWN
        || (told.outcome() == settled.outcome() && told.version() == settled.version())) {
      return List.of();
    }
    long version =
        LongStream.of(told.version(), settled.version()).filter(v -> v > 0).min().orElse(1);
    Receipt shown =
        settled.outcome() == Outcome.ABORTED ? Receipt.fence(told.sequence()) : told.receipt();
    List<String> copies =
        dispute.slots().stream()
            .filter(slot -> shown.equals(Text.receipt(slot.key(), slot.value())))
            .map(Exhibit.SlotView::copy)
            .toList();
    return List.of(
        new Fault(
            Kind.DISPUTED_OUTCOME,
            // Slots are settled on the primary.
            copies.isEmpty() ? setting.copies().subList(0, 1) : copies,
            Fault.Blame.BAD_COMMIT,
            version - 1,
            version,
            List.of(told, settled),
            List.of(),
            ""));
  }
}
