package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.audit.search.SlotSearch;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.RunEpochs;
import io.ledgerwatch.harness.loss.CopySource;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * With no row history, a receipt that is damaged in place reads wrong from its last write on, so
 * the next window seems to have a bad commit. The slots at a window that had passed tell the two
 * apart: no later commit can change those. What a look finds is filed once the next has found it.
 */
public final class ChangedReceipts {
  private static final Duration LIMIT = Duration.ofSeconds(20);
  private static final List<String> STEPS =
      List.of("Read the slots again at a heartbeat at which the copies had agreed, twice.");

  /** A copy's rows at a window. */
  private record Past(Map<Long, String> slots, Tally balances) {}

  private final CopySource source;
  private final Auditors auditors;
  private final Windows windows;
  private final String copy;
  private final Looks looks;
  private List<SlotSearch.Wrong> lastFound = List.of();
  private boolean asked;
  private boolean answered;

  public ChangedReceipts(CopySource source, String copy) {
    this.source = source;
    this.copy = copy;
    auditors = source.auditors();
    windows = source.audit().windows();
    looks = new Looks(source.audit().scope());
  }

  public boolean idle() {
    return !asked || !looks.isOwed(() -> answered);
  }

  /** Starts a look, if a commit is blamed on this copy alone. */
  public void advance() {
    asked = asked || isBlamedAlone();
    if (!idle()) {
      looks.start(true, this::look);
    }
  }

  private boolean isBlamedAlone() {
    return source
        .filed(Exhibit.class)
        .filter(one -> one instanceof StepExhibit || one instanceof PlacementExhibit)
        .flatMap(one -> source.keeper().judge().anomalies(one).stream())
        .anyMatch(one -> one.copies().equals(List.of(copy)));
  }

  private CompletableFuture<Void> look() {
    Window agreed = windows.lastAgreed(copy);
    List<String> copies =
        agreed.readOn().stream()
            .filter(one -> one.equals(copy) || source.writers().contains(one))
            .toList();
    long after = Math.min(source.audit().progress().slots().scannedAt(), windows.position(agreed));
    return auditors
        .patience()
        .some(source.audit().scope(), LIMIT, copies, one -> read(one, agreed))
        .thenAccept(
            all -> {
              if (all.containsKey(copy) && all.size() > 1) {
                take(wrongSlots(all), after);
              }
            });
  }

  private CompletableFuture<Past> read(String one, Window at) {
    Piece slots = Piece.snapshot(one, KeyRange.table(Keys.RECEIPTS), at.own(one));
    Piece accounts = Piece.snapshot(one, KeyRange.table(Keys.ACCOUNTS), at.own(one));
    return auditors
        .read(slots)
        .thenCombine(
            auditors.retally(auditors.layout().split(accounts)),
            (rows, tally) -> new Past(RowSearch.values(rows), tally.rows()));
  }

  /** A copy that misreads its past, or has lost it, has other balances there too. */
  private List<SlotSearch.Wrong> wrongSlots(Map<String, Past> all) {
    Tally own = Objects.requireNonNull(all.get(copy)).balances;
    Map<String, Map<Long, String>> slots = new LinkedHashMap<>();
    all.forEach(
        (one, past) -> {
          if (past.balances.equals(own)) {
            slots.put(one, past.slots);
          }
        });
    RunEpochs epochs = source.keeper().facts().part(RunEpochs.NONE);
    return new SlotSearch(new Workload(source.bank()), source.writers())
        .scanned(slots, Set.of(), Set.of()).stream()
            .filter(row -> row.copy().equals(copy) && row.witness() != null)
            .filter(row -> source.writers().contains(copy) || !epochs.mayBeLeftOver(row.key()))
            .limit(1)
            .toList();
  }

  private void take(List<SlotSearch.Wrong> found, long after) {
    answered = found.isEmpty() || found.equals(lastFound);
    lastFound = found;
    if (answered && !found.isEmpty()) {
      Exhibit row = found.get(0).stored(after, Finding.UNBOUNDED, true);
      source.keeper().file(List.of(row), Check.CONTINUITY, source.keeper().now(), STEPS);
    }
  }
}
