package io.ledgerwatch.kafka;

import java.util.List;
import java.util.Set;

/** What a reader has met besides whole commits. Its log names the first of each kind. */
enum Unjudged {
  /** A commit with no END record. It is rebuilt from its rows, which are judged. */
  BOUNDARY(""),

  /** Such a record may have been meant as a change. */
  UNREADABLE("records that are none of Debezium's changes, and could not be judged"),
  TOMBSTONE("tombstones that follow no deletion, with keys that could not be read"),
  KEY("records whose keys do not name their rows"),
  /** It is also given as a write, but that may be after the last commit that the audit reads. */
  UNANNOUNCED("records of commits that the transaction topic lacks"),
  /** It is also given as a write, which the audit need not notice if the row is a marker. */
  CHANGED_REPEAT("records that repeat a commit with other values");

  /** Empty if the run can pass all the same. */
  private final String doubt;

  Unjudged(String doubt) {
    this.doubt = doubt;
  }

  /** Why the run cannot pass, or nothing. */
  static String sentence(Set<Unjudged> all) {
    List<String> doubts = all.stream().map(one -> one.doubt).filter(one -> !one.isEmpty()).toList();
    return doubts.isEmpty()
        ? ""
        : "had " + String.join("; and ", doubts) + ". Its reader's log names the first.";
  }
}
