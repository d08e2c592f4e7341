package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads from one member of a store, and from no other. Methods block, for seconds at most, and are
 * called from many threads. A read throws a {@link StoreException} that says "not yet" or
 * "collected" where that is the cause. Names are relative to the run's prefix.
 */
public interface Member {
  /** The highest version that can be read here now. */
  long newest();

  /** See {@link io.ledgerwatch.api.Store#state}. */
  default CopyState state() {
    return CopyState.UNKNOWN;
  }

  /** The rows that exist among those named, in any order. */
  List<NamedRow> get(long version, List<String> names);

  /**
   * As {@link #get}, for rows that its feeds list at this version or the next. A member whose log
   * outlasts its snapshots may answer from the log.
   */
  default List<NamedRow> recall(long version, List<String> names) {
    return get(version, names);
  }

  /** The first {@code limit} rows in name order, fewer only if the range has no more. */
  List<NamedRow> page(long version, String from, @Nullable String to, int limit);

  /** Opens this member's changes above a version. */
  Feed feed(long after, Feed.Purpose purpose);
}
