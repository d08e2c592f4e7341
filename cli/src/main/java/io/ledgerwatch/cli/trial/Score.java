package io.ledgerwatch.cli.trial;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one trial, and a line of a campaign's output.
 *
 * @param notes what went wrong, or why there was no verdict
 * @param faultsEnd whether every fault of the plan is undone
 * @param caught null unless a violation was reported after a strike
 */
record Score(
    String name,
    Grade judgement,
    Verdict verdict,
    List<String> notes,
    List<String> bugs,
    int strikes,
    boolean faultsEnd,
    int faultsApplied,
    long committed,
    long wereUnknown,
    @Nullable Catch caught) {

  /**
   * The first violation, against the strike that it stands for. Times count from when that strike
   * became visible.
   *
   * @param planted the commit to name; null if none is to blame
   */
  record Catch(
      Check check,
      @Nullable String planted,
      @Nullable String named,
      List<String> copies,
      long reportMillis,
      long nameMillis,
      boolean replayed) {}
}
