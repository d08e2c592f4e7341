package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * How far this node's {@link RunTime} can be behind the leader's. Word of the time may always come
 * late, and only a round trip shows that: when a question was sent, the time was no later than its
 * answer says. The leader answers, and so does any node that has had an answer itself.
 */
final class TimeLag {
  private static final Method LATEST = new Method("audit.latest-time");
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final long NONE = Long.MAX_VALUE;

  /** While the lag may be longer than this, the question is asked again, ever less often. */
  private static final long CLOSE_MILLIS = 25;

  private static final long SHORTEST_WAIT_MILLIS = 40;
  private static final long UNANSWERED_WAIT_MILLIS = 500;
  private static final long LONGEST_WAIT_MILLIS = 30_000;

  /** A time that has passed the bound by this much has been moved on, after all nodes were down. */
  private static final long JUMP_MILLIS = 250;

  private final Network network;
  private final Loop loop;
  private final RunTime time;
  private final List<String> candidates;
  private final BooleanSupplier leads;
  private final long madeAt;

  /** The most that the run's time can be, less this node's own. */
  private volatile long bound = NONE;

  private long askAt;
  private long waitMillis;
  private int asked;

  /** Starts, on the node's loop. */
  TimeLag(
      Network network, Loop loop, RunTime time, List<String> candidates, BooleanSupplier leads) {
    this.network = network;
    this.loop = loop;
    this.time = time;
    this.candidates = candidates;
    this.leads = leads;
    madeAt = loop.nanoTime();
    network.serve(LATEST, (caller, body) -> loop.submit(this::answer));
  }

  /** Empty while that is not known. Thread-safe. */
  OptionalLong millis() {
    long most = bound;
    long known = time.best();
    if (most == NONE || known == RunTime.UNKNOWN) {
      return OptionalLong.empty();
    }
    long lag = most + own() - known;
    return lag < -JUMP_MILLIS ? OptionalLong.empty() : OptionalLong.of(Math.max(0, lag));
  }

  /** Call it often. It asks the node that is thought to lead, and the other candidates in turn. */
  void tick(String leader) {
    if (time.mayBeStale() || time.best() == RunTime.UNKNOWN) {
      return;
    }
    if (millis().isEmpty()) {
      bound = leads.getAsBoolean() ? time.best() - own() : NONE;
    }
    if (millis().orElse(NONE) <= CLOSE_MILLIS || own() < askAt) {
      return;
    }
    long sentAt = own();
    waitMillis =
        Math.min(
            bound == NONE ? UNANSWERED_WAIT_MILLIS : LONGEST_WAIT_MILLIS,
            2 * waitMillis + SHORTEST_WAIT_MILLIS);
    askAt = sentAt + waitMillis;
    boolean toLeader = asked++ % 2 == 0 && candidates.contains(leader);
    String node = toLeader ? leader : candidates.get(Math.floorMod(asked / 2, candidates.size()));
    loop.when(
        network.call(node, LATEST, new Out(), TIMEOUT),
        (reply, failure) ->
            bound = failure == null ? Math.min(bound, reply.unsigned() - sentAt) : bound);
  }

  private CompletableFuture<Out> answer() {
    long lag = millis().orElseThrow(() -> CallException.refusal(0, "the time is not known"));
    return CompletableFuture.completedFuture(new Out().unsigned(time.best() + lag));
  }

  private long own() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - madeAt);
  }
}
