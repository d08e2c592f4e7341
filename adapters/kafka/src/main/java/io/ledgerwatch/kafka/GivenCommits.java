package io.ledgerwatch.kafka;

import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Knows a repeat, however old, in bounded memory. Neither GTIDs nor the LSNs of rows come exactly
 * in the order of commits, so the latest commits are known by name, and only older ones by a
 * horizon.
 */
final class GivenCommits {
  private final int capacity;
  private final LinkedHashMap<String, Given> recent = new LinkedHashMap<>();
  private OldCommits horizon;

  /** The horizon that the latest commits would make, if they could no longer be recalled. */
  private OldCommits all;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Given(SourceCommit commit, long offset, long @Nullable [] contents) {}

  GivenCommits(OldCommits horizon, OldCommits all, int capacity) {
    this.all = all;
    this.horizon = horizon;
    this.capacity = capacity;
  }

  /** {@code contents} are those of all its rows, sorted, if they are known. */
  void add(SourceCommit commit, long offset, long @Nullable [] contents) {
    all = all.with(commit);
    recent.put(commit.id(), new Given(commit, offset, contents));
    if (recent.size() > capacity) {
      Iterator<Given> oldest = recent.values().iterator();
      horizon = horizon.with(oldest.next().commit);
      oldest.remove();
    }
  }

  /** The records of some of the latest have expired, so none is known by name. */
  void forgetNames() {
    horizon = all;
  }

  OldCommits all() {
    return all;
  }

  /** Takes a record of a commit that an earlier reader gave. */
  void recall(SourceCommit commit, long offset) {
    Given known = recent.get(commit.id());
    if (known == null ? !horizon.covers(commit) : commit.order() > known.commit.order()) {
      add(commit, known == null ? offset : known.offset, null);
    }
  }

  /** Takes a commit from before the run. The horizon has those of the mark's own origin already. */
  void addEarlier(SourceCommit commit) {
    if (commit.hasGtid()) {
      horizon = horizon.with(commit);
    }
  }

  boolean has(SourceCommit commit) {
    return recent.containsKey(commit.id()) || horizon.covers(commit);
  }

  /** Whether a repeat is known to write what its commit did not. */
  boolean differs(RowEvent repeat) {
    Given first = recent.get(repeat.commit().id());
    return first != null
        && first.contents != null
        && Arrays.binarySearch(first.contents, repeat.content()) < 0;
  }

  OldCommits horizon() {
    return horizon;
  }

  long oldestOffset() {
    return recent.isEmpty() ? Bookmark.NONE : recent.values().iterator().next().offset;
  }
}
