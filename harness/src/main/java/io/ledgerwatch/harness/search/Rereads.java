package io.ledgerwatch.harness.search;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.judge.Anomaly;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.loss.CopySource;
import io.ledgerwatch.harness.loss.Examiner;
import io.ledgerwatch.harness.loss.LackedTransfer;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps asking about what only plain reads say of stored rows, as a copy may answer wrongly for
 * seconds. A loss falls if the copy turns out to have the transfer. A wrong row on a copy that
 * misreads counts only once it has outlasted those reads. One that lacks its later read gets it.
 */
public final class Rereads implements Examiner {
  /** How long the close waits for reads that may be wrong to come right. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A new leader gives them this long, however long earlier leaders have. */
  private static final long OWN_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** One thing that reads have said, and the way to ask again. */
  public interface Claim {
    /** Asks once more, and files what that shows. Completes on the loop. */
    CompletableFuture<?> ask();

    /** Whether the close should wait for another answer. */
    boolean isInDoubt();
  }

  private record Watch(String item, Claim claim, Looks looks, long since) {}

  private final CopySource source;
  private final Loop loop;
  private final RowWatcher watcher;
  private final List<Exhibit> inherited;
  private final Map<Object, Watch> watches = new HashMap<>();

  Rereads(CopySource source) {
    this.source = source;
    inherited = source.filed(Exhibit.class).toList();
    loop = source.audit().scope();
    watcher = new RowWatcher(loop, source.auditors(), source.audit().windows(), source.keeper());
  }

  @Override
  public boolean idle() {
    return open().stream()
        .noneMatch(
            watch -> loop.nanoTime() - watch.since < PATIENCE_NANOS && watch.claim.isInDoubt());
  }

  @Override
  public void tell(WorkDone done) {
    watches.values().forEach(watch -> done.add(watch.item, 1));
  }

  void advance() {
    open().forEach(watch -> watch.looks.start(true, watch.claim::ask));
  }

  boolean misreads(String copy) {
    return !wrongReads(source, copy).isEmpty();
  }

  private List<Watch> open() {
    List<Watch> open = new ArrayList<>();
    for (Filing filing : source.keeper().facts().filings()) {
      Exhibit exhibit = filing.exhibit();
      for (Exhibit.Lack lack : exhibit.restsOn()) {
        if (source.writers().contains(lack.copy())) {
          open.add(
              watch(
                  exhibit,
                  List.of(exhibit.subject(), lack),
                  () -> new LackedTransfer(source, exhibit, lack)));
        }
      }
      if (exhibit instanceof RowExhibit row
          && source.keeper().judge().anomalies(row).stream()
              .anyMatch(one -> one.blame() == Anomaly.Blame.BY_READS)) {
        open.add(watch(row, row, () -> new LastingRow(source, row)));
      } else if (exhibit instanceof RowExhibit row && row.lender() == null && watcher.isOpen(row)) {
        open.add(
            watch(
                row,
                List.of(row.subject(), row.observations()),
                () -> new OpenRow(watcher, filing)));
      }
    }
    return open;
  }

  private Watch watch(Exhibit exhibit, Object key, Supplier<Claim> claim) {
    return watches.computeIfAbsent(
        key,
        none -> {
          String item = "rereads of " + exhibit.subject();
          long waited =
              inherited.contains(exhibit)
                  ? CloseWork.since(item, source.keeper().facts()).toNanos()
                  : 0;
          long since = loop.nanoTime() - Math.min(waited, PATIENCE_NANOS - OWN_PATIENCE_NANOS);
          return new Watch(item, claim.get(), new Looks(loop), since);
        });
  }

  /** The exhibits that show a wrong read of a copy. */
  public static List<Exhibit> wrongReads(CopySource source, String copy) {
    return source
        .filed(Exhibit.class)
        .filter(
            exhibit ->
                source.keeper().judge().anomalies(exhibit).stream()
                    .anyMatch(one -> one.kind() == Kind.WRONG_READ && one.copies().contains(copy)))
        .toList();
  }
}
