package io.ledgerwatch.harness.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HistoryInHandTest {
  private static final int PAGE_BYTES = 100_000;

  private final HistoryInHand inHand = new HistoryInHand(10L * PAGE_BYTES);

  @Test
  void aQuestionAboutMoreThanTheBudgetIsRefused() {
    assertThat(inHand.question(hold -> read(hold, 2)).join()).hasSize(2);
    assertThat(inHand.question(hold -> read(hold, 50))).isCompletedExceptionally();
  }

  /** The budget is a quarter of an auditor's heap, so five times as much would end it. */
  @Test
  void theAuditItselfHoldsLessThanAHeap() {
    int held =
        inHand.audit(hold -> read(hold, 50)).exceptionally(refused -> List.of()).join().size();

    assertThat(held).as("pages held at once").isLessThan(40);
  }

  private static CompletableFuture<List<Changes>> read(HistoryInHand.Hold hold, int count) {
    return hold.read(
        pages -> {
          for (int version = 1; version <= count; version++) {
            Changes page = new Changes(1);
            page.add(version, 0, null, new byte[PAGE_BYTES]);
            pages.accept(page);
          }
          return CompletableFuture.completedFuture(null);
        });
  }
}
