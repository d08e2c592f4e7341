package io.ledgerwatch.cli.trial;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.view.RunResult;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** As a run of a campaign, which fails if Ledgerwatch was wrong. */
  RunResult result(Verdict ifUndecided) {
    Verdict shown =
        judgement.wrong() ? Verdict.FAIL : judgement == Grade.RIGHT ? Verdict.PASS : ifUndecided;
    String text =
        Stream.concat(Stream.of(judgement.label()), notes.stream())
            .collect(Collectors.joining("; "));
    long seed = Long.parseLong(name.substring(name.indexOf('-') + 1));
    return RunResult.bare(name, shown, seed, judgement.wrong() ? judgement.label() : null, text, 0);
  }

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
