package io.ledgerwatch.cli.fault;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LeasesTest {
  @Test
  void aRenewalThatIsStillOnItsWayHoldsUpNoOther() {
    Leases leases = new Leases(Duration.ofMillis(20));
    AtomicInteger underWay = new AtomicInteger();

    leases.hold(
        "heal",
        "member-1",
        over -> {
          underWay.incrementAndGet();
          await().forever().until(over::getAsBoolean);
          underWay.decrementAndGet();
        });

    await().until(() -> underWay.get() >= 3);
    leases.release("heal", "member-1");
    await().until(() -> underWay.get() == 0);
  }
}
