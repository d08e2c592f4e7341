package io.ledgerwatch.cli.doctor;

import java.util.List;

/**
 * A transaction that committed.
 *
 * @param changes at the version that the reply gave, which is 0 if it gave none
 * @param exact false if that version is only an upper bound
 */
record Commit(List<Change> changes, boolean exact) {
  long told() {
    return first().version();
  }

  Change first() {
    return changes.get(0);
  }

  long[] keys() {
    return changes.stream().mapToLong(Change::key).toArray();
  }

  List<Change> at(long version) {
    return changes.stream().map(change -> change.at(version)).toList();
  }

  @Override
  public String toString() {
    return changes.toString();
  }
}
