package io.ledgerwatch.mariadb.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BackoffTest {
  @Test
  void aServerThatIsDownIsDialledOnceInEachGap() {
    AtomicLong now = new AtomicLong();
    AtomicLong tries = new AtomicLong();
    Backoff backoff =
        new Backoff(
            () -> {
              throw new SQLException("try " + tries.incrementAndGet());
            },
            now::get);
    assertThatThrownBy(backoff::open).hasMessage("try 1");
    now.addAndGet(Backoff.GAP.toNanos() - 1);
    assertThatThrownBy(backoff::open).hasMessage("try 1");
    now.incrementAndGet();
    assertThatThrownBy(backoff::open).hasMessage("try 2");
  }
}
