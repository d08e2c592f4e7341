package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** For a question about many, which is asked for all streams at once. */
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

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
  public record Heard(int member, Duration sinceSent, Duration sinceAnswered) {
    private static Heard read(In in) {
      return new Heard(
          (int) in.signed(), Duration.ofNanos(in.signed()), Duration.ofNanos(in.signed()));
    }

    private void write(Out out) {
      out.signed(member).signed(sinceSent.toNanos()).signed(sinceAnswered.toNanos());
    }
  }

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
    return ask(spec, network, id.stream(), new long[] {id.sequence()})
        .thenApply(heard -> Optional.ofNullable(heard.get(id.sequence())));
  }

  /** The same for many of one stream, in rising order. It gives those that are known. */
  public static CompletableFuture<Map<Long, Heard>> ask(
      RunSpec spec, Network network, long stream, long[] sequences) {
    List<String> nodes = spec.workerNodes();
    String node = nodes.get(Streams.worker(stream) % nodes.size());
    return network
        .call(
            node,
            ASK,
            Codec.writeNumbers(sequences, new Out().unsigned(stream)),
            sequences.length == 1 ? TIMEOUT : LIST_TIMEOUT)
        .handle((in, failure) -> failure == null ? Codec.map(in, Heard::read) : Map.of());
  }

  public void serve(Network network) {
    network.serve(
        ASK,
        (caller, in) ->
            CompletableFuture.completedFuture(
                Codec.write(new Out(), find(in.unsigned(), Codec.numbers(in)), Heard::write)));
  }

  synchronized void add(long stream, long first, short[] members, long sentNanos) {
    latest.addLast(new Stretch(stream, first, members, sentNanos, loop.nanoTime()));
    if (latest.size() > MOST_STRETCHES) {
      latest.removeFirst();
    }
  }

  private synchronized Map<Long, Heard> find(long stream, long[] sequences) {
    long now = loop.nanoTime();
    Map<Long, Heard> found = new HashMap<>();
    for (Stretch stretch : latest) {
      for (int i = 0; stretch.stream == stream && i < stretch.members.length; i++) {
        if (stretch.members[i] != NONE && Arrays.binarySearch(sequences, stretch.first + i) >= 0) {
          found.put(
              stretch.first + i,
              new Heard(
                  stretch.members[i],
                  Duration.ofNanos(now - stretch.sentNanos),
                  Duration.ofNanos(now - stretch.answeredNanos)));
        }
      }
    }
    return found;
  }
}
