package io.ledgerwatch.kafka;

import io.ledgerwatch.api.Changes;

/** Puts rebuilt commits in the order that the store gives them. */
interface StoreOrder {
  /** Takes the next commit of the transaction topic, and adds what need wait no longer. */
  void add(SourceCommit commit, long position, Changes rows, Changes out);

  /** The position through which all is given. */
  long position();

  /**
   * A bookmark before every commit that still waits, given one after all that were added. It may
   * gain further lines.
   */
  String bookmark(String rebuilt);

  /** The order of the transaction topic itself. */
  final class AsSent implements StoreOrder {
    private long given;

    @Override
    public void add(SourceCommit commit, long position, Changes rows, Changes out) {
      for (int i = 0; i < rows.size(); i++) {
        out.add(rows, i);
      }
      given = position;
    }

    @Override
    public long position() {
      return given;
    }

    @Override
    public String bookmark(String rebuilt) {
      return rebuilt;
    }
  }
}
