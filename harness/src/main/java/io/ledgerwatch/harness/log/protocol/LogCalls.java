package io.ledgerwatch.harness.log.protocol;

import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The calls of the intent log. Log nodes answer them all; workers answer the last four. */
public final class LogCalls {
  /** From a lead auditor: nothing has been recorded yet. */
  public static final Method BEGIN = new Method("log.begin");

  /** From a worker: asks for the highest epoch granted to it, and its streams that rest. */
  public static final Method EPOCH = new Method("log.epoch");

  /** From a worker: asks for a stream id. */
  public static final Method CLAIM = new Method("log.claim");

  /** From a worker: asks for the next stint of a stream that rests. */
  public static final Method RESUME = new Method("log.resume");

  /** From a worker: see {@link Append}. */
  public static final Method APPEND = new Method("log.append");

  /** From a worker: the replies that it had for a stream which it no longer writes. */
  public static final Method HAND_IN = new Method("log.hand-in");

  /** From a peer: asks for the records that it lacks. */
  public static final Method FETCH = new Method("log.fetch");

  /** From a peer, if the whole log is kept: asks for a segment for its archive. */
  public static final Method SEGMENT = new Method("log.segment");

  /**
   * From a launcher, if the whole log is kept: asks whether the archive is done, and its headway.
   */
  public static final Method ARCHIVED = new Method("log.archived");

  /** From a lead auditor: seals streams, and asks for their open intents. */
  public static final Method SEAL = new Method("log.seal");

  /** From a lead auditor: the settlements that close a sealed stream. */
  public static final Method CLOSE = new Method("log.close");

  /** From a lead auditor or a peer: asks for a {@link Listing}. */
  public static final Method LIST = new Method("log.list");

  public static final Method OUTCOMES = new Method("log.outcomes");
  public static final Method TRANSFERS = new Method("log.transfers");
  public static final Method LOST = new Method("log.lost");

  /** For calls that wait for a disk. */
  public static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);

  public static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  public static final Duration SEGMENT_TIMEOUT = Duration.ofSeconds(10);

  /** About how many bytes of records one message carries when a node is catching up. */
  public static final int CATCH_UP_BYTES = 4 << 20;

  private LogCalls() {}

  public static CallException refusal(String why) {
    return CallException.refusal(1, why);
  }

  /** Answers a method on a loop. */
  public static void serve(
      Network network, Loop loop, Method method, Function<In, CompletableFuture<Out>> handler) {
    network.serve(method, (caller, body) -> loop.submit(() -> handler.apply(body)));
  }
}
