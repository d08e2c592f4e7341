package io.ledgerwatch.harness.log;

import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.wire.Out;
import java.util.Map;

/** Has a log node give up on streams at once, as it does by itself after a minute. */
public final class Spending {
  private Spending() {}

  public static void spendClosed(SimNode caller, String logNode) {
    Out list = new Listing.Request(Map.of(), Map.of()).write();
    caller.when(
        caller.call(logNode, LogCalls.LIST, list, LogCalls.READ_TIMEOUT),
        (reply, failure) -> {
          if (failure == null) {
            Out closures = new Out();
            Listing.read(reply).streams().values().stream()
                .filter(Listing.Status::closed)
                .forEach(one -> Closure.opening(one.stream(), one.stint()).spend().write(closures));
            caller.call(logNode, LogCalls.CLOSE, closures, LogCalls.WRITE_TIMEOUT);
          }
        });
  }
}
