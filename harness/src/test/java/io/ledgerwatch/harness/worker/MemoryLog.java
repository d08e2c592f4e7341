package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.IntentLog;
import io.ledgerwatch.harness.log.StreamIds;
import io.ledgerwatch.harness.log.StreamWriter;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An intent log that keeps everything in view, and holds its writers to their side of it. */
final class MemoryLog implements IntentLog {
  record HandIn(long stream, List<Transfer> told, long wholeBelow) {}

  final List<Writer> streams = new ArrayList<>();
  final List<HandIn> handIns = new ArrayList<>();
  final CompletableFuture<Void> takesHandIns = new CompletableFuture<>();
  private final Loop loop;

  MemoryLog(Loop loop) {
    this.loop = loop;
  }

  @Override
  public CompletableFuture<StreamWriter> open(int worker, StreamIds ids) {
    Writer writer = new Writer(Streams.id(worker, streams.size() + 1));
    streams.add(writer);
    return CompletableFuture.completedFuture(writer);
  }

  @Override
  public CompletableFuture<Void> handIn(long stream, List<Transfer> told, long wholeBelow) {
    handIns.add(new HandIn(stream, told, wholeBelow));
    return takesHandIns;
  }

  long count(Outcome outcome) {
    return streams.stream().flatMap(s -> s.outcomes.stream()).filter(outcome::equals).count();
  }

  long recorded() {
    return streams.stream().mapToLong(stream -> stream.outcomes.size()).sum();
  }

  final class Writer implements StreamWriter {
    final List<Outcome> outcomes = new ArrayList<>();
    final List<Long> versions = new ArrayList<>();
    private final long stream;
    State state = State.OPEN;
    long aliveAt;
    long verified;
    boolean closed;

    Writer(long stream) {
      this.stream = stream;
    }

    @Override
    public long stream() {
      return stream;
    }

    @Override
    public Start start() {
      return Start.of(stream);
    }

    @Override
    public State state() {
      return state;
    }

    @Override
    public void intent(Receipt intent) {
      assertThat(intent.sequence() == outcomes.size() && !closed).isTrue();
      outcomes.add(Outcome.UNKNOWN);
      versions.add(0L);
      keepAlive();
    }

    @Override
    public void outcome(long sequence, Outcome outcome, long version) {
      assertThat(outcomes.set((int) sequence, outcome) == Outcome.UNKNOWN).isTrue();
      versions.set((int) sequence, version);
      keepAlive();
    }

    @Override
    public long verified() {
      return verified;
    }

    @Override
    public void keepAlive() {
      aliveAt = loop.nanoTime();
    }

    @Override
    public void close() {
      assertThat(outcomes).doesNotContain(Outcome.UNKNOWN);
      closed = true;
    }

    @Override
    public CompletableFuture<Void> sync() {
      CompletableFuture<Void> synced = new CompletableFuture<>();
      completeSoon(synced);
      return synced;
    }

    private void completeSoon(CompletableFuture<Void> synced) {
      loop.schedule(
          Duration.ofMillis(3),
          () -> {
            switch (state) {
              case OPEN -> synced.complete(null);
              case STALLED -> completeSoon(synced);
              case SEALED -> synced.completeExceptionally(new IllegalStateException("sealed"));
            }
          });
    }
  }
}
