package io.ledgerwatch.mvstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.wire.Out;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PinBookTest {
  private PinBook book = new PinBook();
  private long now;

  @Test
  void nothingMayGoBeforeTheFirstPinAndEverythingAfterTheLast() {
    assertThat(afterSeconds(5)).isZero();
    order("audit", 100, 10);
    assertThat(afterSeconds(2)).isEqualTo(100);
    assertThat(afterSeconds(10)).isEqualTo(PinBook.UNPINNED);
  }

  @Test
  void aLowerVersionOnlyRenewsTheLease() {
    order("audit", 100, 5);
    afterSeconds(4);
    order("audit", 50, 5);
    assertThat(afterSeconds(4)).isEqualTo(100);
  }

  @Test
  void theLowestPinHoldsUntilItIsReleased() {
    order("audit", 200, 60);
    order("search", 100, 60);
    assertThat(afterSeconds(2)).isEqualTo(100);
    order("search", 0, 0);
    assertThat(afterSeconds(2)).isEqualTo(200);
  }

  @Test
  void aNodeThatMissedAPinHearsOfItBeforeItCollects() {
    order("audit", 100, 60);
    afterSeconds(2);
    order("audit", 900, 60);
    for (int tick = 1; tick <= 30; tick++) {
      if (tick % 3 == 0) {
        book.hint(150);
      }
      assertThat(tick()).isLessThanOrEqualTo(150);
    }
    book.hint(900);
    assertThat(afterSeconds(3)).isEqualTo(900);
  }

  @Test
  void aNodeThatMissedAPinKeepsItsHistoryThoughTheNextHintIsLate() {
    order("audit", 900, 60);
    book.hint(150);
    assertThat(afterSeconds(3)).isEqualTo(150);

    book.hint(PinBook.UNPINNED);
    assertThat(afterSeconds(3)).isEqualTo(150);
    assertThat(afterSeconds(60)).isEqualTo(PinBook.UNPINNED);
  }

  @Test
  void itsOrdersMakeTheSameBook() {
    order("audit", 200, 60);
    order("search", 100, 5);
    Out orders = book.orders(now);
    book = new PinBook();
    book.take(orders.toIn(), now);
    assertThat(afterSeconds(2)).isEqualTo(100);
    assertThat(afterSeconds(5)).isEqualTo(200);
  }

  private void order(String name, long version, int leaseSeconds) {
    Out out = new Out();
    new PinOrder(name, version, TimeUnit.SECONDS.toNanos(leaseSeconds)).write(out);
    book.take(out.toIn(), now);
  }

  private long afterSeconds(int seconds) {
    for (int tick = 1; tick < 5 * seconds; tick++) {
      tick();
    }
    return tick();
  }

  private long tick() {
    now += TimeUnit.MILLISECONDS.toNanos(200);
    return book.tick(now);
  }
}
