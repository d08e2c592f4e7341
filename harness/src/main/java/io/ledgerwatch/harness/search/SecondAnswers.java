package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.loss.Examiner;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Asks a copy about each step that it was blamed for without a second answer. The search of the
 * window cannot be relied on for that: if the first answer is gone with its auditor, and was wrong,
 * the window passes when it is read anew.
 */
final class SecondAnswers implements Examiner {

  private static final Duration LIMIT = Duration.ofMillis(1500);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int MAX_TRIES = 3;

  private final Loop loop;
  private final Auditors auditors;
  private final FactKeeper keeper;

  private final Set<String> asking = new HashSet<>();

  /** For each subject, the tries that count. An answer uses up all. */
  private final Map<String, Integer> tries = new HashMap<>();

  SecondAnswers(Loop loop, Auditors auditors, FactKeeper keeper) {
    this.loop = loop;
    this.auditors = auditors;
    this.keeper = keeper;
  }

  /** Only a copy that has been read past the step is waited for. */
  @Override
  public boolean idle() {
    return owed().noneMatch(this::isBack);
  }

  void advance() {
    owed().filter(filing -> asking.add(filing.exhibit().subject())).forEach(this::ask);
  }

  private Stream<Filing> owed() {
    return keeper.facts().filings().stream()
        .filter(
            filing ->
                filing.exhibit() instanceof StepExhibit step
                    && !filing.isConfirmed()
                    && !step.changes().isEmpty()
                    && auditors.layout().listsCommits(step.copy())
                    && tries.getOrDefault(step.subject(), 0) < MAX_TRIES);
  }

  private boolean isBack(Filing filing) {
    StepExhibit step = (StepExhibit) filing.exhibit();
    return keeper.facts().coverage().examined().getOrDefault(step.copy(), 0L) >= step.position();
  }

  private void ask(Filing filing) {
    StepExhibit step = (StepExhibit) filing.exhibit();
    long own = step.changes().get(0).own();
    int cost = isBack(filing) ? 1 : 0;
    Piece question = Piece.history(step.copy(), KeyRange.ALL, own - 1, own);
    loop.when(
        auditors.patience().within(loop, LIMIT, auditors.read(question)),
        (answer, failure) -> {
          answer.ifPresent(capture -> compare(filing, step, RowSearch.changes(capture)));
          tries.merge(step.subject(), answer.isPresent() ? MAX_TRIES : cost, Integer::sum);
          loop.schedule(PAUSE, () -> asking.remove(step.subject()));
        });
  }

  /** Answers with nothing in common may be of two commits, if the position was used again. */
  private void compare(Filing filing, StepExhibit step, List<Change> second) {
    List<Change> onlyFirst = step.changes().stream().filter(one -> !second.contains(one)).toList();
    List<Change> onlySecond =
        second.stream().filter(one -> bearsOn(step, one) && !step.changes().contains(one)).toList();
    if (!Collections.disjoint(step.changes(), second)) {
      keeper.file(
          List.of(
              new ListingExhibit(
                  step.copy(), step.position() - 1, step.position(), onlyFirst, onlySecond)),
          filing.check(),
          filing.reportedAt(),
          List.of("Asked again, a copy gave another answer."));
    }
  }

  private static boolean bearsOn(StepExhibit step, Change change) {
    Receipt receipt = Text.receipt(change.key(), change.after());
    return step.keys().contains(change.key())
        || (receipt != null && !Collections.disjoint(step.keys(), receipt.accounts()));
  }
}
