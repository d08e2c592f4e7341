package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * When a node's latest transfers were acknowledged, and by which member. It is for the report, and
 * no verdict rests on it, so it is kept only in memory. Thread-safe.
 */
public final class Acknowledgements {
  /** Stands for a transfer that the store did not acknowledge. */
  static final short NONE = Short.MIN_VALUE;

  private static final Method ASK = new Method("worker.acknowledgement");
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** About 10 MB: half a minute at the full load, and minutes at a real store's. */
  private static final int MOST_STRETCHES = 1 << 16;

  private final Loop loop;
  private final Deque<Stretch> latest = new ArrayDeque<>();

  /**
   * One acknowledgement.
   *
   * @param member the index of an endpoint, or {@link Commits#NO_MEMBER}
   * @param sinceSent how long ago its batch was sent; a time of day would depend on this clock
   * @param sinceAnswered how long ago the last of its batch was answered
   */
  public record Heard(int member, Duration sinceSent, Duration sinceAnswered) {}

  /** Consecutive transfers of a stream that were answered together. */
  @SuppressWarnings("ArrayRecordComponent") // The column is never changed or compared.
  private record Stretch(
      long stream, long first, short[] members, long sentNanos, long answeredNanos) {}

  Acknowledgements(Loop loop) {
    this.loop = loop;
  }

  /** Asks the node that hosts the transfer's worker. The future does not fail. */
  public static CompletableFuture<Optional<Heard>> ask(
      RunSpec spec, Network network, TransferId id) {
    List<String> nodes = spec.workerNodes();
    String node = nodes.get(Streams.worker(id.stream()) % nodes.size());
    return network
        .call(node, ASK, new Out().unsigned(id.stream()).unsigned(id.sequence()), TIMEOUT)
        .handle(
            (in, failure) ->
                failure == null && in.flag()
                    ? Optional.of(
                        new Heard(
                            (int) in.signed(),
                            Duration.ofNanos(in.signed()),
                            Duration.ofNanos(in.signed())))
                    : Optional.empty());
  }

  public void serve(Network network) {
    network.serve(
        ASK,
        (caller, in) -> {
          Optional<Heard> found = find(new TransferId(in.unsigned(), in.unsigned()));
          Out out = new Out().flag(found.isPresent());
          found.ifPresent(
              heard ->
                  out.signed(heard.member)
                      .signed(heard.sinceSent.toNanos())
                      .signed(heard.sinceAnswered.toNanos()));
          return CompletableFuture.completedFuture(out);
        });
  }

  synchronized void add(long stream, long first, short[] members, long sentNanos) {
    latest.addLast(new Stretch(stream, first, members, sentNanos, loop.nanoTime()));
    if (latest.size() > MOST_STRETCHES) {
      latest.removeFirst();
    }
  }

  private synchronized Optional<Heard> find(TransferId id) {
    for (Stretch stretch : latest) {
      long i = id.sequence() - stretch.first;
      if (stretch.stream == id.stream() && i >= 0 && i < stretch.members.length) {
        return Optional.of(
                new Heard(
                    stretch.members[(int) i],
                    Duration.ofNanos(loop.nanoTime() - stretch.sentNanos),
                    Duration.ofNanos(loop.nanoTime() - stretch.answeredNanos)))
            .filter(heard -> heard.member != NONE);
      }
    }
    return Optional.empty();
  }
}
