package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Unheard;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a lead auditor does to the intent log. Two may do it at once. Thread-safe. */
public interface IntentLogKeeper extends IntentLogReader {
  /**
   * Tells the log nodes that no transfer has been made yet, so an empty disk has lost nothing. No
   * stream opens before that. It must never be called once load may have started. Never fails.
   *
   * @return whether two nodes of every group have heard it; if not, call it again
   */
  CompletableFuture<Boolean> begin();

  /** Counts what the log nodes within reach hold, once the log has begun. Never fails. */
  CompletableFuture<LogStatus> status();

  /**
   * Makes one attempt to seal, settle and close each stream that has fallen silent or is sealed
   * already, or every open stream. Never fails.
   */
  CompletableFuture<Void> settle(boolean everyStream);

  /** Makes one attempt to note that these {@link Closure#stintId}s are {@link Closure#excused}. */
  void excuse(List<Long> stints);

  /**
   * Lets the log drop records from memory. The next log status tells the log nodes.
   *
   * @param verified for each stream, the sequence number below which every transfer is verified.
   *     The audit names a stream for as long as {@link #outcomes} lists it
   */
  void trim(Map<Long, Long> verified);

  /**
   * The state of the whole log.
   *
   * @param whole whether every stream is counted, from enough nodes that have caught up
   * @param counts since the run began, trimmed records included
   * @param wholeGroups by number, the counts of each group of which every stream is counted
   * @param unanswered how many transfers were settled with no reply on record
   * @param fenced the same, with those whose reply was handed in after the settlement
   * @param ends how many intents each stream has
   * @param unheard of each closure that {@link Closure#awaitsReplies}
   * @param answered the log nodes that it was made from
   * @param losses a sentence on each loss of records that is known to be for good
   * @param disputes the first few replies that contradict the log
   */
  record LogStatus(
      boolean whole,
      Counts counts,
      Map<Integer, Counts> wholeGroups,
      int openStreams,
      long unanswered,
      long fenced,
      Map<Long, Long> ends,
      List<Unheard> unheard,
      Set<String> answered,
      List<String> losses,
      List<Dispute> disputes) {
    public static final LogStatus NONE =
        new LogStatus(
            false,
            Counts.ZERO,
            Map.of(),
            0,
            0,
            0,
            Map.of(),
            List.of(),
            Set.of(),
            List.of(),
            List.of());
  }
}
