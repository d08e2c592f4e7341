package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Snapshots.Mismatch;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.PathsExhibit;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has each copy that is read in snapshots compare its index with its stored rows: now and then
 * under load, and in a snapshot that shows the closing heartbeat. The adapter does the work.
 */
final class PathAudit implements SideCheck {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final long LEAST_REST_NANOS = Duration.ofSeconds(2).toNanos();

  /** Under load a copy rests this many times as long as its last comparison took. */
  private static final int REST_FACTOR = 10;

  private final Loop loop;
  private final Store store;
  private final FactKeeper keeper;

  private final List<Copy> copies;

  /** The heartbeat at or after which every copy must be compared; 0 until the close. */
  private long owed;

  /** The mismatches in a snapshot, and the heartbeat that it shows. */
  private record Comparison(Heartbeat shown, List<Mismatch> rows) {}

  PathAudit(Loop loop, Store store, FactKeeper keeper) {
    this.loop = loop;
    this.store = store;
    this.keeper = keeper;

    copies =
        store.copies().stream()
            .filter(copy -> !store.kind(copy).oldReads())
            .map(Copy::new)
            .toList();
    copies.forEach(copy -> loop.every(PERIOD, copy::tick));
  }

  /** Every copy must be compared in a snapshot that shows this heartbeat, or a later one. */
  @Override
  public void owe(long window) {
    owed = window;
    copies.forEach(copy -> copy.mostRows = 0);
  }

  /** The most rows that any try at each comparison has read. */
  @Override
  public void tell(WorkDone done) {
    copies.forEach(copy -> done.add("rows by both paths on " + copy.name, copy.mostRows));
  }

  /** The copies that still owe a comparison, in words. */
  @Override
  public List<String> waitingFor() {
    return copies.stream()
        .filter(Copy::owes)
        .map(copy -> copy.name + " (to be read by its index and by a scan" + copy.trouble + ")")
        .toList();
  }

  private final class Copy {
    private final String name;
    private Heartbeat compared = Heartbeat.NONE;
    private long agreedAfter;
    private long restsUntil = loop.nanoTime() + LEAST_REST_NANOS;
    private boolean busy;
    private String trouble = "";
    private long startedAt;
    private long begunFor;
    private long mostRows;
    private volatile Snapshots.@Nullable Snapshot comparing;

    Copy(String name) {
      this.name = name;
    }

    boolean owes() {
      return compared.ordinal() < owed;
    }

    void tick() {
      Snapshots.Snapshot open = comparing;
      if (open != null && owes()) {
        if (begunFor == owed) {
          mostRows = Math.max(mostRows, open.rowsCompared());
        } else if (loop.nanoTime() - startedAt > LEAST_REST_NANOS) {
          // It began too early to count, and would only delay the one that does.
          comparing = null;
          open.cancel();
        }
      }
      if (busy || (!owes() && loop.nanoTime() - restsUntil < 0)) {
        return;
      }
      startedAt = loop.nanoTime();
      busy = true;
      long least = owed;
      begunFor = least;
      loop.when(
          store
              .snapshots()
              .orElseThrow()
              .open(name)
              .thenCompose(
                  snapshot -> compare(snapshot, least).whenComplete((any, or) -> snapshot.close())),
          (comparison, failure) -> {
            busy = false;
            comparing = null;
            long now = loop.nanoTime();
            if (failure == null) {
              restsUntil = now + Math.max(LEAST_REST_NANOS, REST_FACTOR * (now - startedAt));
              trouble = "";
              take(comparison);
            } else {
              restsUntil = now + LEAST_REST_NANOS;
              trouble = ": " + StoreException.of(failure).getMessage();
            }
          });
    }

    private CompletableFuture<Comparison> compare(Snapshots.Snapshot snapshot, long least) {
      return snapshot
          .read(new long[] {Heartbeat.KEY})
          .thenCompose(
              row -> {
                Heartbeat shown = Heartbeat.read(row.values(), 0);
                if (shown.ordinal() < least) {
                  throw new StoreException(
                      StoreException.Kind.NOT_YET, "it does not show the last heartbeat yet");
                }
                comparing = snapshot;
                return snapshot.comparePaths().thenApply(rows -> new Comparison(shown, rows));
              });
    }

    private void take(Comparison comparison) {
      if (comparison.rows.isEmpty()) {
        agreedAfter = comparison.shown.floor();
      } else {

        keeper.file(
            List.of(new PathsExhibit(name, agreedAfter, Finding.UNBOUNDED, comparison.rows)),
            Check.TOTAL,
            keeper.now(),
            List.of(
                "Read every table of " + name + " by its index and by a scan, in one snapshot."));
      }
      compared = comparison.shown;
    }
  }
}
