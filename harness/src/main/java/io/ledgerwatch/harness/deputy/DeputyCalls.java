package io.ledgerwatch.harness.deputy;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.capture.ReceiptSource;
import io.ledgerwatch.wire.Method;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls between a leader and a cell's deputy. Any of them may be lost, late or repeated. */
public final class DeputyCalls {
  /** An {@link Appointment}; answered with the id of a new join. */
  public static final Method APPOINT = new Method("deputy.appoint");

  /** An {@link Order}; answered with a {@link Report}, or refused if that join is gone. */
  public static final Method ORDER = new Method("deputy.order");

  /** A cell, and whether every stream is meant; starts an attempt to settle them. */
  public static final Method SETTLE = new Method("deputy.settle");

  private DeputyCalls() {}

  /** Starts the join of a cell's streams from a window. */
  public record Appointment(int cell, long window, Join.State from) {}

  /**
   * The receipts between two heartbeats.
   *
   * @param copy whose history has them; null if no copy has any there, so that they are passed over
   * @param tallied how many of them belong to this cell
   * @param duePoll the last poll of which the leader had heard when it sent the later heartbeat
   * @param numbered whether the positions are the ones that replies give
   * @param save whether the leader wants the state at the later heartbeat
   */
  public record Stretch(
      long after,
      long window,
      @Nullable String copy,
      List<ReceiptSource> sources,
      long tallied,
      int duePoll,
      boolean numbered,
      boolean save) {}

  /**
   * All that a deputy needs for its next steps.
   *
   * @param window the last that a poll which starts now may clear
   * @param stretches the next few, in order. Those of a recent order may be left out
   * @param foundFences by stream, the settlements whose fences have been read back
   * @param fencesDue the last poll whose fences an acknowledged heartbeat has followed, so that
   *     they can be looked for; 0 if the leader wants no word of fences
   * @param joined as the leader last heard it
   * @param settled how many of {@link Report#settled} the leader has
   */
  public record Order(
      int cell,
      long join,
      int number,
      long window,
      List<Stretch> stretches,
      Map<Long, Set<Long>> foundFences,
      int fencesDue,
      long joined,
      int settled) {}

  /**
   * The last poll that the whole group answered.
   *
   * @param order the number of the order that started it
   * @param ends how many intents each stream had
   */
  public record WholePoll(int order, Map<Long, Long> ends) {}

  /** Settlements by stream, all of which the log had told by one poll. */
  public record Fences(Map<Long, Set<Long>> byStream, int poll) {}

  /** A stretch whose receipts could not be had from one copy. */
  public record Failure(long after, String copy, ReceiptSource.Lack lack) {}

  /**
   * Where a join stands; the names are those of {@link Join}.
   *
   * @param serial higher in each later report
   * @param polls how many of the log's answers it has taken
   * @param fences the oldest settlements whose fences neither the deputy nor the leader has found
   * @param saved the states at windows beyond the order's {@code joined}
   * @param settled those beyond the order's {@code settled}
   */
  public record Report(
      int serial,
      int polls,
      long joined,
      long cleared,
      @Nullable WholePoll whole,
      Map<Long, Long> decided,
      List<TransferId> overdue,
      Map<Long, List<Join.Shown>> suspects,
      Fences fences,
      Map<Long, Join.State> saved,
      PackedPlaces settled,
      @Nullable Failure failure) {}
}
