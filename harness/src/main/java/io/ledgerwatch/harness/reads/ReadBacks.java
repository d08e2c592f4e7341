package io.ledgerwatch.harness.reads;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The steps through a copy's history whose rows are being read back. Their answers come in any
 * order, and a step counts as read only once it and all earlier steps have ended.
 */
final class ReadBacks {
  private static final class Step {
    final long askedAt;
    final long after;
    final long through;
    final boolean toTheNewest;
    int unanswered;

    /** As counted when the step was listed. It cannot end a backlog that was met later. */
    long backlogs;

    /** As known when it was listed, since the copy may go back before it is read. */
    ReadPositions before = ReadPositions.NONE;

    boolean whole = true;

    Step(long askedAt, long after, long through, boolean toTheNewest, int partitions) {
      this.toTheNewest = toTheNewest;
      this.askedAt = askedAt;
      this.after = after;
      this.through = through;
      unanswered = partitions;
    }
  }

  private final Sweeps sweeps;
  private final Deque<Step> steps = new ArrayDeque<>();

  /** Whether commits were passed over, and none has been read back since. */
  private boolean passedOver;

  ReadBacks(Sweeps sweeps) {
    this.sweeps = sweeps;
  }

  /**
   * Adds a step. The result must be told once for each partition whether its rows were read back.
   *
   * @param askedAt when the reader asked for the position at which the step ends, or at which an
   *     earlier one ended if this one is part of a backlog
   * @param toTheNewest false for a part of a backlog but the last
   */
  Consumer<Boolean> add(
      long askedAt, long after, long through, boolean toTheNewest, int partitions) {
    Step step = new Step(askedAt, after, through, toTheNewest, partitions);
    step.backlogs = sweeps.known().backlogs();
    step.before = sweeps.positions();
    steps.add(step);
    return given -> {
      step.unanswered--;
      step.whole &= given;
      while (!steps.isEmpty() && steps.element().unanswered == 0) {
        count(steps.remove());
      }
    };
  }

  /**
   * Notes that some commits are not read back in time, so the copy is unread until later ones are.
   */
  void passOver() {
    passedOver = true;
  }

  private void count(Step step) {
    sweeps.learn(
        step.before
            .and(step.after, step.after)
            .and(step.whole ? step.after : step.through, step.through));
    if (!step.whole) {
      passOver();
      sweeps.withdraw();
      if (step.backlogs == sweeps.known().backlogs()) {
        sweeps.postponed();
      }
    } else if (step.after < step.through) {
      passedOver = false;
      sweeps.confirm(step.askedAt);
    }
    if (!passedOver) {
      sweeps.covered(step.askedAt);
    }
    if (step.toTheNewest && step.backlogs == sweeps.known().backlogs()) {
      sweeps.caughtUp();
    }
  }
}
