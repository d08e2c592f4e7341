package io.ledgerwatch.kafka;

import java.util.Set;
import java.util.stream.Collectors;

/** What a reader has met that holds no wrong money, or none that it can see. */
enum Unjudged {
  BOUNDARY("lacks the END record of a commit, which was rebuilt from its rows"),
  SNAPSHOT("had rows of a Debezium snapshot, which belong to no commit and were not judged"),
  UNREADABLE("had records that are none of Debezium's changes, which were passed over");

  private final String words;

  Unjudged(String words) {
    this.words = words;
  }

  static String sentence(Set<Unjudged> all) {
    return all.isEmpty()
        ? ""
        : all.stream()
            .map(one -> one.words)
            .collect(Collectors.joining("; and ", "", ". Its reader's log names the first."));
  }
}
