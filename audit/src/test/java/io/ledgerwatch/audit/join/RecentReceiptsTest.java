package io.ledgerwatch.audit.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.capture.Receipts;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RecentReceiptsTest {
  private final RecentReceipts past = new RecentReceipts(100, true);

  /** Adds a window with one transfer, at ten times its sequence number. */
  private void add(long sequence, boolean placed) {
    Receipts receipts = new Receipts(1);
    receipts.streams().add(1);
    receipts.sequences().add(sequence);
    receipts.positions().add(10 * sequence);
    receipts.digests().add(0);
    past.add(List.of(receipts), placed);
  }

  private Optional<Long> placeOfLossFrom(long sequence) {
    return past.firstLost(id -> id.sequence() >= sequence).map(RecentReceipts.Place::position);
  }

  @Test
  void windowsWithNoReceiptsDoNotPileUp() {
    add(1, true);
    for (int empty = 0; empty < RecentReceipts.MOST_WINDOWS; empty++) {
      past.add(List.of(), true);
    }
    assertThat(past.latest()).isEmpty();
  }

  @Test
  void aWindowFromAFollowerHidesOnlyALossThatBeginsInIt() {
    add(1, true);
    add(2, false);
    add(3, true);
    assertThat(placeOfLossFrom(1)).contains(10L);
    assertThat(placeOfLossFrom(2)).isEmpty();
    assertThat(placeOfLossFrom(3)).contains(30L);
  }

  @Test
  void aMissingWindowHidesOnlyALossThatMayBeginInIt() {
    add(1, true);
    past.interrupt();
    add(3, true);
    add(4, true);
    assertThat(placeOfLossFrom(1)).contains(10L);
    assertThat(placeOfLossFrom(3)).isEmpty();
    assertThat(placeOfLossFrom(4)).contains(40L);
  }

  @Test
  void aStretchEndsAtAWindowThatIsMissingOrHasNoPlace() {
    add(1, true);
    add(2, true);
    past.interrupt();
    add(4, true);
    add(5, true);
    add(6, false);
    add(7, true);
    assertThat(past.between(0, 99))
        .extracting(RecentReceipts.Place::position)
        .containsExactly(10L, 20L);
    assertThat(past.between(0, 19)).hasSize(1);
    assertThat(past.between(25, 99)).isEmpty();
    assertThat(past.between(40, 99))
        .extracting(RecentReceipts.Place::position)
        .containsExactly(50L);
    assertThat(past.through()).isEqualTo(70);
  }

  @Test
  void aLossThatMayBeginInWhatWasForgottenHasNoPlace() {
    for (long sequence = 1; sequence <= 101; sequence++) {
      add(sequence, true);
    }
    assertThat(placeOfLossFrom(2)).isEmpty();
    assertThat(placeOfLossFrom(3)).contains(30L);
  }
}
