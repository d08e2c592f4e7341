package io.ledgerwatch.audit;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The intent log, as the audit reads it: by stream and sequence number, never by position. Each
 * answer comes from the best records within reach, be it one log node or a worker, and says how far
 * it can be relied on. Thread-safe. The futures do not fail, and do not wait long for a node that
 * is silent.
 */
public interface IntentLogReader {
  /**
   * Reads the outcomes of every stream that is not retired.
   *
   * @param from the first sequence number wanted of each stream; 0 for those not named
   */
  CompletableFuture<Page> outcomes(Map<Long, Long> from);

  /**
   * Reads whole records, by stream and sequence number, and leaves out those that are not within
   * reach. It reaches all that the log keeps, in memory or on disk.
   */
  CompletableFuture<List<Transfer>> transfers(Map<Long, long[]> sequences);

  /**
   * Finds the acknowledged transfers that a copy's slots lack, as far back as the log reaches.
   * Transfers that are older than that, or in a retired stream, count as kept if the last of them
   * to commit are.
   *
   * @param reached for each stream and each slot of its ring, {@link Receipt#reached}. A stream
   *     that is not named has only empty slots
   * @param due for each stream, a sequence number. Only transfers below it count, as later ones may
   *     have committed after the slots were read. All of a stream that is not named count if it is
   *     retired, and none otherwise.
   */
  CompletableFuture<Loss> lost(Map<Long, long[]> reached, Map<Long, Long> due);

  /**
   * The same for slots that may have lost receipts out of order, so that each is judged by itself.
   * That is not exact if any of them is older than the log.
   */
  CompletableFuture<Loss> lostInAnySlot(Map<Long, long[]> reached, Map<Long, Long> due);

  /**
   * The answer to {@link #outcomes}.
   *
   * @param whole whether it lists every stream that is not retired, each with every intent that had
   *     been recorded when the question was asked
   */
  record Page(boolean whole, List<Outcomes> streams) {}

  /**
   * The intents of one stream from {@code first} on, column by column. If the page is whole they
   * reach the stream's end.
   *
   * @param first above the number asked for only if the records before it were verified and trimmed
   * @param firm every transfer below this sequence number has a definite outcome on two disks
   * @param closed whether the stream will never send another transfer. A node that was away may
   *     still bring intents that were never recorded, which end as aborted. For the same reason the
   *     columns of a later page may end sooner, but never below {@code firm}
   * @param states one of the constants here
   * @param positions the position in the store's reply, or 0 if it gave no exact one
   * @param digests {@link Receipt#digest} of each intent
   */
  @SuppressWarnings("ArrayRecordComponent") // Columns are passed along, never compared.
  record Outcomes(
      long stream,
      long first,
      long firm,
      boolean closed,
      byte[] states,
      long[] positions,
      int[] digests) {
    /** In flight, or unknown. */
    public static final byte OPEN = 0;

    /** The store told the worker that it had committed. */
    public static final byte ACKNOWLEDGED = 1;

    /** No reply is on record, and its slot showed that it had committed. */
    public static final byte SETTLED = 2;

    /** Never sent, or refused. */
    public static final byte ABORTED = 3;

    /** No reply is on record, and a fence has made sure that it is aborted. */
    public static final byte FENCED = 4;

    public static boolean isAborted(byte state) {
      return state == ABORTED || state == FENCED;
    }

    /** Whether it has a fence in place of a reply. */
    public static boolean isSettled(byte state) {
      return state == SETTLED || state == FENCED;
    }

    /** The same, firm no further than this. */
    public Outcomes firmBelow(long sequence) {
      return new Outcomes(
          stream, first, Math.min(firm, sequence), closed, states, positions, digests);
    }
  }

  /**
   * The transfers that are gone, of those that the store vouched for: in a reply, or by taking the
   * fence that settled them as committed.
   *
   * @param first the earliest few: by position if replies carry one, else in the order logged
   * @param highest the highest position that any of them was told, or 0
   * @param exact whether every group answered, from records that reach back before the loss. If
   *     not, the figures are lower bounds, and an earlier transfer may be lost too. The loss of
   *     everything is exact however old; beyond the log's reach, {@code first} then has only the
   *     earliest of each stream. The amount stops at {@link Long#MAX_VALUE}
   * @param mayEndLater whether later transfers may be lost too, of which no disk has a record. The
   *     figures are then lower bounds, though the start of an {@code exact} loss is still known
   * @param sentLater for the streams that have lost any, the sequence number from which all were
   *     sent after a lost one had committed
   */
  record Loss(
      long transfers,
      long amount,
      List<Transfer> first,
      long highest,
      boolean exact,
      boolean mayEndLater,
      Map<Long, Long> sentLater) {
    /** One that says nothing of the order of sending. */
    public Loss(long transfers, long amount, List<Transfer> first, long highest, boolean exact) {
      this(transfers, amount, first, highest, exact, false, Map.of());
    }

    public Loss inexact() {
      return new Loss(transfers, amount, first, highest, false, mayEndLater, sentLater);
    }

    /** The same, with the highest position that a lost transfer had. */
    public Loss reaching(long position) {
      return new Loss(transfers, amount, first, position, exact, mayEndLater, Map.of());
    }
  }
}
