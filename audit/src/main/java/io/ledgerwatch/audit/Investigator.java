package io.ledgerwatch.audit;

import java.util.List;
import java.util.Set;

/** Turns suspicions into findings. One thread calls it, with one suspicion at a time. */
public interface Investigator {
  /**
   * Searches, and blocks while it does. Suspicions come as they arise: mostly in version order, and
   * again for the same window when a late copy or a late stream has been read.
   *
   * @param verified every check has passed up to this version, and it is pinned
   * @throws io.ledgerwatch.api.StoreException if what it needs is out of reach; it is called again
   *     unless that was collected
   */
  Result investigate(Suspicion suspicion, long verified);

  /** How a search ended. */
  enum Conclusion {
    /** A violation accounts for it, new or known. */
    VIOLATION,
    /** Nothing is contradicted so far, because the ledger is not complete yet. */
    NOTHING_YET,
    /** The harness lost records, so the window cannot be verified. The store is not to blame. */
    RECORDS_LOST,
    /** The tallies differed, and no rows are left that show why. */
    UNEXPLAINED
  }

  /**
   * What a search found.
   *
   * @param cases the findings that are new or have changed
   * @param note for a conclusion other than a violation, what happened, for the report
   * @param missed copies that raised the suspicion and then gave no answer. The violation that was
   *     found without them may not be the first, so the search is owed again when they are back
   */
  record Result(Conclusion conclusion, List<Case> cases, String note, Set<String> missed) {
    public Result(Conclusion conclusion, List<Case> cases, String note) {
      this(conclusion, cases, note, Set.of());
    }
  }

  /** A finding with its evidence, as JSON text of at most 4 MB. */
  record Case(Finding finding, String evidence) {}
}
