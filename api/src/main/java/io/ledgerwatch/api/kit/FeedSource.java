package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Keys;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's log of changes, as {@link StreamedHistory} needs it. Methods block, for seconds at
 * most, and are called from many threads.
 */
public interface FeedSource {
  /** The highest version that a feed can reach now. It falls only if the store went back. */
  long newest();

  /**
   * Opens the changes above a version. If the server lacks some, this call or the feed fails as
   * "collected". A feed never reconnects by itself: the server may be on another branch by then.
   */
  Feed feed(long after);

  /**
   * Text that changes whenever the server may have abandoned part of its history, such as its
   * timeline and the time at which it started. It is asked before each answer from the cache.
   */
  default String branch() {
    return "";
  }

  /** Fails as "collected" if the changes above a version are gone, though they may be cached. */
  default void requireKept(long after) {}

  /** False if the server can read the past, and the row had another value at that version. */
  default boolean held(long version, long key, byte @Nullable [] value) {
    return true;
  }

  /** The history of a member that can read the past. */
  static FeedSource of(Member member) {
    return new FeedSource() {
      @Override
      public long newest() {
        return member.newest();
      }

      @Override
      public Feed feed(long after) {
        return member.feed(after, Feed.Purpose.HISTORY);
      }

      @Override
      public void requireKept(long after) {
        member.recall(after, List.of());
      }

      @Override
      public boolean held(long version, long key, byte @Nullable [] value) {
        if (Names.isStray(key)) { // Its name is not known.
          return true;
        }
        List<NamedRow> found = member.recall(version, List.of(Keys.name(key)));
        return Arrays.equals(found.isEmpty() ? null : found.get(0).value(), value);
      }
    };
  }
}
