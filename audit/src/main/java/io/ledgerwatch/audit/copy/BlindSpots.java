package io.ledgerwatch.audit.copy;

import static io.ledgerwatch.audit.copy.Copies.borrows;
import static io.ledgerwatch.audit.copy.Copies.hasOwnWrites;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Sentences for the report, on what the audit cannot see on each kind of copy. */
public final class BlindSpots {
  private BlindSpots() {}

  public static List<String> of(Store store) {
    List<String> notes = new ArrayList<>(store.blindSpots());
    BiConsumer<Predicate<CopyKind>, String> note =
        (kinds, text) -> {
          List<String> copies = Copies.names(store, kinds);
          if (!copies.isEmpty()) {
            notes.add("On " + String.join(", ", copies) + " " + text);
          }
        };
    note.accept(
        kind -> !borrows(kind) && kind.history() == History.NONE,
        "there is no row history. Every account that a transfer touched was read at both ends of"
            + " each window, and up to "
            + DerivedHistory.SAMPLES
            + " commits in each window just before and at their position."
            + " A wrong row that healed within one window can have been missed, so a bad commit is"
            + " not proven to be the first.");
    if (!store.promises().contains(Promise.FRESH_READS)
        && Copies.names(store, kind -> !kind.downstream() && kind.history() != History.NONE)
            .isEmpty()) {
      notes.add(
          "No member lists its changes and reads may be stale, so a balance that workers were given could be checked only if the store said from which copy and position it came.");
    }
    note.accept(
        kind -> kind.atomic() && kind.history() == History.SHARED,
        "one log gives the history, and only snapshots tell the copies apart. A wrong row that"
            + " healed between two snapshots can have been missed.");
    note.accept(
        kind -> kind.atomic() && borrows(kind),
        "the history is borrowed from a member. Each receipt was looked for in its slot, and rows"
            + " were checked in snapshots. A fault that healed before it was read can have been missed.");
    note.accept(
        kind -> !kind.atomic(),
        "rows may arrive one at a time or again, so commits were not checked to be atomic. Each"
            + " receipt was looked for in its slot, and each row had to hold a value that the store"
            + " had.");
    boolean exact =
        Copies.lender(store).filter(member -> Copies.exactPositions(store, member)).isPresent();
    Predicate<CopyKind> followed =
        kind -> hasOwnWrites(kind) && kind.ordered() && kind.oldReads() && exact;
    note.accept(
        followed,
        "each of the store's writes was looked for in its history. A skipped one can have been"
            + " missed if it was overwritten before the copy showed three more heartbeats, or took"
            + " back the row's change of a moment before. A row that was absent, or was behind"
            + " while rows came again, can have been missed if it healed between two snapshots.");
    note.accept(
        kind -> hasOwnWrites(kind) && !followed.test(kind),
        "an old or missing row can have been missed if it healed between two snapshots, and a"
            + " skipped commit if it was overwritten before it was looked for.");
    note.accept(
        kind -> !kind.atomic() && !hasOwnWrites(kind),
        "rows were read only in snapshots. A wrong row that healed between two of them can have"
            + " been missed, as can a skipped commit that was overwritten before it was looked for.");
    note.accept(
        kind -> !kind.atomic() && !kind.ordered(),
        "rows are not known to arrive in order, so a missing or old row cannot be told from a late"
            + " one. It holds up the audit until it is right, and is no violation. If they do"
            + " arrive in order, say ordered = true.");
    note.accept(
        kind -> kind.history() == History.OWN && !kind.oldReads() && !kind.downstream(),
        "the history is a log beside the rows. A write that was kept out of that log, and undone"
            + " before anything read the row, can have been missed.");
    note.accept(
        kind -> !kind.atomic(),
        "a receipt of a stream that this run never had was taken for an earlier run's if it was"
            + " exactly as this run's seed draws it. One that was made up so can have been missed.");

    return notes;
  }
}
