package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.loss.Examiner;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Names the commit that a stale read lacked, where the store's answers carry no position. It is the
 * one that wrote the missing receipt, in the first member's history.
 */
final class MissedCommits implements Examiner {
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final String STEP = "Found the receipt that the read lacked in the history of ";

  private final Auditors auditors;
  private final Audit audit;
  private final FactKeeper keeper;

  /** For each exhibit, the position through which history has been searched. */
  private final Map<String, Long> searched = new HashMap<>();

  private int running;

  MissedCommits(Auditors auditors, Audit audit, FactKeeper keeper) {
    this.auditors = auditors;
    this.audit = audit;
    this.keeper = keeper;
  }

  @Override
  public boolean idle() {
    return running == 0;
  }

  void advance() {
    String copy = auditors.layout().members().get(0);
    if (!idle() || !auditors.layout().listsCommits(copy)) {
      return;
    }
    for (Filing filing : keeper.facts().filings()) {
      if (filing.exhibit() instanceof ReadsExhibit exhibit && exhibit.missed() == null) {
        exhibit.reads().rows().stream()
            .limit(1)
            .filter(MissedCommits::lackedAReceipt)
            .forEach(row -> search(copy, exhibit, row));
      }
    }
  }

  private static boolean lackedAReceipt(WrongReads.Row row) {
    return row.how() == WrongReads.How.ACKNOWLEDGEMENT
        && row.position() == 0
        && Keys.table(row.key()) == Keys.RECEIPTS;
  }

  private void search(String copy, ReadsExhibit exhibit, WrongReads.Row row) {
    Window verified = audit.windows().verified();
    long after = searched.getOrDefault(exhibit.subject(), verified.own(copy));
    long through =
        audit.windows().unverified().stream()
            .filter(window -> window.readOn().contains(copy))
            .mapToLong(window -> window.own(copy))
            .max()
            .orElse(after);
    if (through <= after) {
      return;
    }
    running++;
    searched.put(exhibit.subject(), through);
    Piece slot = Piece.history(copy, KeyRange.single(row.key()), after, through);
    audit
        .scope()
        .when(
            auditors.patience().within(audit.scope(), LIMIT, auditors.read(slot)),
            (capture, failure) -> {
              running--;
              capture
                  .flatMap(changes -> overwritten(changes, row))
                  .map(at -> new ReadsExhibit(exhibit.reads(), at - 1, at, at))
                  .ifPresent(
                      named ->
                          keeper.file(
                              List.of(named),
                              Check.PROBE,
                              keeper.now(),
                              List.of(STEP + copy + ".")));
            });
  }

  /** The commit that replaced what the read gave. A slot never holds the same twice. */
  private static Optional<Long> overwritten(Capture slot, WrongReads.Row row) {
    return RowSearch.changes(slot).stream()
        .filter(change -> Objects.equals(change.before(), row.got()))
        .map(Exhibit.Change::own)
        .findFirst();
  }
}
