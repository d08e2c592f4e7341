package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.audit.copy.SeenHeartbeat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A place in a follower's own history. Its heartbeats tell whether that is still the same history,
 * as a follower that is wiped or restored may keep its token and use its positions again.
 *
 * @param history the last token that the follower gave, or empty
 * @param start the position above which its writes are this run's
 * @param written the position through which they have been checked; -1 before the first look
 * @param first the first heartbeat that was seen above {@code start}
 * @param last the latest that was seen
 */
public record OwnPlace(
    String history,
    long start,
    long written,
    @Nullable SeenHeartbeat first,
    @Nullable SeenHeartbeat last) {
  static final OwnPlace UNKNOWN = at("", -1);

  static OwnPlace at(String history, long position) {
    return new OwnPlace(history, position, position, null, null);
  }

  OwnPlace through(long position) {
    return new OwnPlace(history, start, position, first, last);
  }

  OwnPlace under(String token) {
    return token.isEmpty() ? this : new OwnPlace(token, start, written, first, last);
  }

  OwnPlace seeing(List<SeenHeartbeat> beats) {
    return beats.isEmpty()
        ? this
        : new OwnPlace(
            history,
            start,
            written,
            first == null ? beats.get(0) : first,
            beats.get(beats.size() - 1));
  }

  /** The start of the run, in a history that has been cut back to somewhere after that. */
  OwnPlace rewound() {
    return new OwnPlace(history, start, start, first, first);
  }

  /** An empty token is no sign of anything. */
  boolean isReplacedBy(String token) {
    return !history.isEmpty() && !token.isEmpty() && !history.equals(token);
  }
}
