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
    final boolean hasCommits;
    final boolean toTheNewest;
    int unanswered;

    /** As counted when the step was listed. It cannot end a backlog that was met later. */
    long backlogs;

    boolean whole = true;

    Step(long askedAt, boolean hasCommits, boolean toTheNewest, int partitions) {
      this.toTheNewest = toTheNewest;
      this.askedAt = askedAt;
      this.hasCommits = hasCommits;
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
  Consumer<Boolean> add(long askedAt, boolean hasCommits, boolean toTheNewest, int partitions) {
    Step step = new Step(askedAt, hasCommits, toTheNewest, partitions);
    step.backlogs = sweeps.known().backlogs();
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
   * Notes that some commits will never be read back, so the copy is unread until later ones are.
   */
  void passOver() {
    passedOver = true;
  }

  private void count(Step step) {
    if (!step.whole) {
      passOver();
      sweeps.withdraw();
      if (step.backlogs == sweeps.known().backlogs()) {
        sweeps.skipped();
      }
    } else if (step.hasCommits) {
      passedOver = false;
      sweeps.confirm(step.askedAt);
    }
    if (!passedOver) {
      sweeps.covered(step.askedAt);
    }
    if (step.toTheNewest && step.backlogs == sweeps.known().backlogs()) {
      sweeps.owesABacklog(false);
    }
  }
}
