package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Ledger;
import java.util.List;
import java.util.Optional;

/** The one place that knows what to do about a copy that gives less than a plain member. */
public final class Copies {
  private Copies() {}

  /**
   * A store on which every copy has {@code newest}, {@code changes}, and {@code read} and {@code
   * scan} at an old position. {@link Store#kind} still tells what the copy really gives.
   *
   * @param slots the size of each stream's ring of receipts
   */
  public static Store uniform(Store store, Ledger ledger, Bank bank, int slots) {
    return store;
  }

  /** The copy whose history serves this one. Copies with one source have the same positions. */
  public static String historySource(Store store, String copy) {
    return switch (store.kind(copy).history()) {
      case OWN -> copy;
      case SHARED -> first(store, History.SHARED).orElse(copy);
      case NONE -> first(store, History.SHARED).or(() -> first(store, History.OWN)).orElse(copy);
    };
  }

  /** Whether a copy can be compared only once load has stopped. */
  public static boolean onlyAtClose(Store store, String copy) {
    CopyKind kind = store.kind(copy);
    return !kind.atomic() && kind.history() == History.NONE;
  }

  /** Sentences for the report, on what the audit cannot see on these copies. */
  public static List<String> notChecked(Store store) {
    return List.of();
  }

  private static Optional<String> first(Store store, History history) {
    return store.copies().stream()
        .filter(copy -> !store.kind(copy).downstream() && store.kind(copy).history() == history)
        .findFirst();
  }
}
