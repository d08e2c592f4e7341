package io.ledgerwatch.kafka;

import java.util.Set;

/** What a reader has met besides whole commits. Its log names the first of each kind. */
enum Unjudged {
  /** A commit with no END record. It is rebuilt from its rows, which are judged. */
  BOUNDARY,
  /** Rows of a Debezium snapshot, which every run on a topic leaves out. */
  SNAPSHOT,
  /** A record that is none of Debezium's changes. It may have been meant as one. */
  UNREADABLE;

  /** Why the run cannot pass, or nothing. */
  static String sentence(Set<Unjudged> all) {
    return all.contains(UNREADABLE)
        ? "had records that are none of Debezium's changes, and could not be judged. Its reader's log names the first."
        : "";
  }
}
