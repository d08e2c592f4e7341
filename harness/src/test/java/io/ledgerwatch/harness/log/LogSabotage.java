package io.ledgerwatch.harness.log;

import io.ledgerwatch.harness.log.protocol.Append;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network.Handler;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Takes a safeguard out of a running log node, by standing between it and the network. */
public final class LogSabotage {
  private LogSabotage() {}

  /** The node goes on acknowledging a writer whose stream is sealed. */
  public static void ignoreSeals(SimNode node) {
    Handler honest = node.handler(LogCalls.APPEND);
    node.serve(
        LogCalls.APPEND,
        (caller, body) -> {
          Append request = Append.read(new In(body.array()));
          return honest.handle(caller, body).thenApply(reply -> unsealed(request, reply));
        });
  }

  /** The node hands its peers nothing, and counts at once as if it had forgotten nothing. */
  public static void skipCatchUp(SimNode node) {
    node.serve(LogCalls.FETCH, (caller, body) -> CompletableFuture.completedFuture(new Out()));
    node.handler(LogCalls.LIST)
        .handle(node.self(), new Listing.Request(Map.of(), Map.of()).write().toIn())
        .thenApply(listing -> new Out().fixed(Listing.read(listing.toIn()).incarnation()))
        .thenCompose(begin -> node.handler(LogCalls.BEGIN).handle(node.self(), begin.toIn()));
  }

  private static Out unsealed(Append request, Out answer) {
    Append.Reply reply = Append.Reply.read(answer.toIn());
    List<Append.Ack> acks = new ArrayList<>(reply.acks());
    for (int i = 0; i < acks.size(); i++) {
      if (acks.get(i).sealed()) {
        acks.set(i, new Append.Ack(request.parts().get(i).piece().end(), true, false, 0));
      }
    }
    return new Append.Reply(reply.incarnation(), acks).write();
  }
}
