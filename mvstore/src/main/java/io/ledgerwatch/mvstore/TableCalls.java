package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls that a table's node answers, and how a {@link StoreException} crosses the wire. */
final class TableCalls {
  static final Method NEWEST = new Method("table.newest");
  static final Method STATE = new Method("table.state");
  static final Method LATEST = new Method("table.latest");
  static final Method READ = new Method("table.read");
  static final Method SCAN = new Method("table.scan");
  static final Method SUM = new Method("table.sum");
  static final Method CHANGES = new Method("table.changes");
  static final Method IMAGE = new Method("table.image");
  static final Method PIN = new Method("table.pin");

  /** How long a node holds a read for a version that it has not applied yet. */
  static final Duration VERSION_WAIT = Duration.ofMillis(500);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private TableCalls() {}

  /** Calls a node. The future fails only with a {@link StoreException}. */
  static CompletableFuture<In> call(Network network, String node, Method method, Out body) {
    return network
        .call(node, method, body, TIMEOUT)
        .exceptionally(
            failure -> {
              CallException cause = CallException.of(failure);
              for (StoreException.Kind kind : StoreException.Kind.values()) {
                if (cause.isRefusal(code(kind))) {
                  throw new StoreException(kind, node + ": " + cause.getMessage());
                }
              }
              throw StoreException.of(cause);
            });
  }

  /** The position in a reply to {@link #NEWEST}, if its node has reached this version. */
  static long newest(String node, In reply, long atLeast) {
    long position = reply.unsigned();
    if (reply.unsigned() < atLeast) {
      throw TableService.unavailable(node + " is behind");
    }
    return position;
  }

  /** The state of a copy, from the reply to {@link #STATE} of each of its nodes. */
  static CopyState state(List<In> replies) {
    long lives = 0;
    long histories = 0;
    long start = 0;
    long began = 0;
    for (In reply : replies) {
      lives += reply.fixed();
      histories += reply.fixed();
      start = Math.max(start, reply.unsigned());
      began = Math.max(began, reply.unsigned());
    }
    String life = Long.toHexString(lives);
    return new CopyState(life, life, Long.toHexString(histories), start).begunAt(began);
  }

  static CallException refusal(StoreException failure) {
    return CallException.refusal(code(failure.kind()), String.valueOf(failure.getMessage()));
  }

  static Out write(Out out, KeyRange range) {
    return out.unsigned(range.from()).unsigned(range.to());
  }

  static KeyRange range(In in) {
    return new KeyRange(in.unsigned(), in.unsigned());
  }

  private static int code(StoreException.Kind kind) {
    return switch (kind) {
      case NOT_YET -> 1;
      case COLLECTED -> 2;
      case UNAVAILABLE, NO_TABLES, WITHHELD -> 3;
    };
  }
}
