package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LaterChangesTest {
  private static final int LAST = 1000;

  /** Each version writes its own number to one of ten rows. */
  private final Copy history =
      new Copy() {
        @Override
        public CompletableFuture<Long> newest() {
          return completedFuture((long) LAST);
        }

        @Override
        public CompletableFuture<Void> rows(
            long position, WantedRows wanted, Consumer<Rows> pages) {
          throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> changes(
            KeyRange range, long after, long through, Consumer<Changes> pages) {
          for (long version = after + 1; version <= through; version++) {
            Changes page = new Changes(1);
            page.add(version, version % 10, Decimal.bytes(version - 10), Decimal.bytes(version));
            pages.accept(page);
          }
          return completedFuture(null);
        }
      };

  @Test
  void aRowTakesOneEntryForAllThatTheSnapshotMustHoldAndOneForEachLaterChange() {
    SeenHeartbeat end = new SeenHeartbeat(LAST, "");
    SnapshotContents cut = new SnapshotContents(List.of(end, end, end), LAST - 1);

    Changes kept = LaterChanges.of(history, WantedRows.keys(0), 10, cut).join().changes();

    assertThat(kept.versions().toArray()).containsExactly(LAST - 10, LAST);
    assertThat(Decimal.read(kept.before(), 0)).isEqualTo(10);
    assertThat(Decimal.read(kept.after(), 0)).isEqualTo(LAST - 10);
    assertThat(Decimal.read(kept.after(), 1)).isEqualTo(LAST);
  }
}
