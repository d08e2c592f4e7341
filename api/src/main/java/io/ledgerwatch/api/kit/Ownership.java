package io.ledgerwatch.api.kit;

import java.util.function.ToIntFunction;

/** Gives, for a row's name, the index of the shard that owns it at a version. Thread-safe. */
public interface Ownership {
  /** Stands for whichever shard has the row, while the store assigns it to none. */
  int ANY = -1;

  /** By what was last heard, which may be from before a move. */
  ToIntFunction<String> likely(long version);

  /** For sure, if need be by asking the store. */
  ToIntFunction<String> certain(long version);

  /** Notes the latest moves, which the store may have forgotten by the time the audit asks. */
  void keepUp();
}
