package io.ledgerwatch.harness.worker;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.RunTime;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The workers of one node, as the lead auditor steers them. It is used on that node's loop. */
public interface Load {
  /** How long an order to run holds. With no newer one, the workers pause. */
  Duration LEASE = Duration.ofSeconds(5);

  /** Takes an order; a new one comes a few times a second. */
  void direct(Order order);

  /**
   * Says whether new transfers must wait, because no reader would read them back in time. A short
   * wait is made up afterwards.
   */
  void waitForReaders(boolean waits);

  Status status();

  /** What the workers are to do. In every mode they settle what is open. */
  enum Mode {
    /** Open streams and be ready, but draw no transfers. */
    PAUSE,
    /** The same, and read the slots back, since the audit is in no state to find a loss. */
    SWEEP,
    RUN,
    /** Draw no more, and close every stream. It is final: any later order to run is a stale one. */
    STOP
  }

  /**
   * An order from the lead auditor.
   *
   * @param rate committed transfers a second for this node, or 0 for as many as possible
   * @param heldBack whether the rate is lowered or load is paused, so that no stall is made up
   * @param epochs those that new streams may have; null while that is not known, and none may open
   * @param runMillis the {@link RunTime} of the node that passed it on
   */
  record Order(
      Mode mode, double rate, boolean heldBack, @Nullable EpochRange epochs, long runMillis) {
    public Order(Mode mode, double rate) {
      this(mode, rate, false);
    }

    public Order(Mode mode, double rate, boolean heldBack) {
      this(mode, rate, heldBack, EpochRange.ALL, RunTime.UNKNOWN);
    }

    public Order within(@Nullable EpochRange others) {
      return new Order(mode, rate, heldBack, others, runMillis);
    }

    public Order at(long millis) {
      return new Order(mode, rate, heldBack, epochs, millis);
    }
  }

  /**
   * How the workers are.
   *
   * @param able whether they have open streams and reach the store, so they could carry load
   * @param committed transfers in this life of the node, with those that were in doubt
   * @param acknowledged the same, without those
   * @param effort the last few spans of this life of the node
   * @param waits over the last second or so
   * @param handingIn whether it has replies on its disk that the log has not taken yet, or has
   *     stopped and is still reading its last commits back
   * @param stopped whether it has had the order to stop
   * @param outlived an acknowledged commit that its log has had no quorum to record, if any
   * @param marks the last acknowledged commit of each stream; none while all goes well under load
   * @param lacked a transfer that the store had acknowledged, and that its slot keeps lacking
   * @param awaitsAudit whether every stream waits for a slot whose receipt is not verified yet
   * @param readsNotJudged answers to this process that looked wrong, with no way to tell
   * @param historyNeededAfter the window after which its reads need history; 0 if they need none
   * @param balancesLeftOut null if there are none
   * @param holdup null until it has stopped
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Status(
      boolean able,
      long committed,
      long acknowledged,
      @JsonFormat(shape = JsonFormat.Shape.ARRAY) Effort effort,
      @JsonFormat(shape = JsonFormat.Shape.ARRAY) RunState.Waits waits,
      boolean handingIn,
      boolean stopped,
      List<TransferId> outlived,
      List<Transfer> marks,
      @Nullable TransferId lacked,
      boolean awaitsAudit,
      long readsNotJudged,
      long historyNeededAfter,
      ReadCounts.@Nullable LeftOut balancesLeftOut,
      @Nullable Holdup holdup) {
    /** A leader reads thousands a second, so what is empty is not sent, nor are all names. */
    public Status {
      outlived = Objects.requireNonNullElse(outlived, List.of());
      marks = Objects.requireNonNullElse(marks, List.of());
    }

    /** Less what the first auditor to hear it takes into the facts. */
    public Status forLeader() {
      return new Status(
          able,
          committed,
          acknowledged,
          effort,
          waits,
          handingIn,
          stopped,
          List.of(),
          List.of(),
          lacked,
          awaitsAudit,
          readsNotJudged,
          historyNeededAfter,
          balancesLeftOut,
          holdup);
    }
  }
}
