package io.ledgerwatch.cli.node;

import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.SocketNetwork;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a host of a fleet tells anyone who knows the token: which run it is of, and how it stands in
 * it. Its launcher answers until the nodes start, and they do from then on.
 *
 * @param identity null while the host is {@link Stage#NEW}
 */
public record Greeting(Stage stage, @Nullable Identity identity) {
  public static final Method ASK = new Method("host.greeting");
  public static final Greeting NEW = new Greeting(Stage.NEW, null);

  /** How a host stands in a run. */
  public enum Stage {
    /** It knows of no run. */
    NEW,
    /** It is the founder, and has a new run for the others. */
    OFFERS,
    /** It has taken up the offer, or has come back with the run's folder. No node is up. */
    WAITS,
    /** It has just had proof that the run goes on, and is starting its nodes. */
    ENTERS,
    /** Its nodes are at work, or should be by now. */
    IN,
    /** Its nodes are still up, and it knows that the run has ended. */
    OVER
  }

  /** Has a network give this answer to those who know this secret. */
  public static void serve(
      SocketNetwork network, String secret, Supplier<CompletableFuture<Greeting>> answer) {
    network.serveVisitors(
        secret,
        ASK,
        (caller, body) -> answer.get().thenApply(greeting -> new Out().json(greeting)));
  }
}
