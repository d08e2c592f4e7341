package io.ledgerwatch.api.kit;

import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;

/** Gives, for a row's name, the index of the shard that owns it at a version. Thread-safe. */
public interface Ownership {
  /** Stands for whichever shard has the row, while the store assigns it to none. */
  int ANY = -1;

  /**
   * What {@link #readSince} gives for a shard that has left the store, or has no part in the run.
   */
  long NOT_READ = Long.MAX_VALUE;

  /**
   * Is no longer called.
   *
   * @deprecated an owner from before a move hid a row that the new owner had lost
   */
  @Deprecated
  default ToIntFunction<String> likely(long version) {
    return certain(version);
  }

  /** For sure, if need be by asking the store. */
  ToIntFunction<String> certain(long version);

  /** Notes the latest moves, which the store may have forgotten by the time the audit asks. */
  default void keepUp() {}

  /** Tests for the shards that own any rows at a version. Only those are read at it. */
  default IntPredicate holders(long version) {
    return shard -> true;
  }

  /** The highest version, up to a limit, until which the holders stay as they are at this one. */
  default long sameHoldersThrough(long version, long limit) {
    return limit;
  }

  /** The version from which a shard is a part of every copy, or else {@link #NOT_READ}. */
  default long readSince(int shard) {
    return 0;
  }
}
