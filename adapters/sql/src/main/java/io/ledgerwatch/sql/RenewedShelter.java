package io.ledgerwatch.sql;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** A shelter that is renewed for as long as it is open and this process runs. */
final class RenewedShelter implements Shelter {
  private static final Executor LATER = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

  private final Shelter shelter;
  private boolean closed;

  RenewedShelter(Shelter shelter) {
    this.shelter = shelter;
    LATER.execute(this::renew);
  }

  @Override
  public synchronized void renew() {
    if (!closed) {
      shelter.renew();
      LATER.execute(this::renew);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    shelter.close();
  }
}
