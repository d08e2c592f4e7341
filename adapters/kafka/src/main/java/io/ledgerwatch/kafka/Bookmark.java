package io.ledgerwatch.kafka;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that a reader needs to go on, apart from the topics. It does not grow with the run.
 *
 * @param sentFrom a time by Kafka's stamps before which the run has no record
 * @param markSent Kafka's stamp on the run's mark
 * @param runMillis when the store committed the run's mark; 0 if that came in a snapshot
 * @param all every commit that was given, also those that are not behind the horizon
 * @param recallFrom the offset in the transaction topic of the oldest commit that is not behind the
 *     horizon
 * @param given the offset there of the last commit that was given, or {@link #NONE}
 * @param lanes by the names of their partitions
 * @param values those that {@link BrokenLinks} knows
 */
record Bookmark(
    long sentFrom,
    long markSent,
    long runMillis,
    OldCommits horizon,
    OldCommits all,
    long recallFrom,
    long given,
    Map<String, Lane.Place> lanes,
    Map<Long, String> values,
    BodySpelling bodies,
    @Nullable BalanceSpelling spelling) {
  static final long NONE = -1;

  /** Allows for brokers or workers whose clocks differ. What is read too early is passed over. */
  private static final long SLACK_MILLIS = 60_000;

  /** Before a run's mark, which has this stamp in Kafka. The record may be a late repeat. */
  static Bookmark at(SourceCommit mark, long sentMillis, BodySpelling bodies) {
    return new Bookmark(
        Math.max(
            0,
            mark.equals(RowEvent.SNAPSHOT)
                ? sentMillis
                : Math.min(sentMillis, mark.millis()) - SLACK_MILLIS),
        sentMillis,
        mark.millis(),
        OldCommits.before(mark),
        OldCommits.before(mark),
        NONE,
        NONE,
        Map.of(),
        Map.of(),
        bodies,
        null);
  }

  static Bookmark parse(String text) {
    return JsonMapper.shared().readValue(text, Bookmark.class);
  }

  String text() {
    return JsonMapper.shared().writeValueAsString(this);
  }
}
