package io.ledgerwatch.harness.capture;

import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends each call to an auditor that is up, and to another when that one is slow or gone. */
final class Dispatcher {
  /**
   * Each further repeat of a slow call waits twice as long. Every try so far may have been lost.
   */
  private static final int QUICK_REPEATS = 2;

  private static final int MAX_FAILURES = 12;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long SLOW_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONG_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * One call.
   *
   * @param body is made anew for each try
   * @param kind calls of one kind take about equally long
   * @param turn decides which auditor of the cell, unless there is a feed
   * @param spin is added to that where auditors are few, so that they share all work evenly
   * @param holder the node to ask first, if it is up
   * @param feed the history that it needs, if only that history's owner may read it
   * @param spread whether it goes to the reader that has the fewest such calls
   * @param mayTakeLong whether it is a scan of unknown length. A repeat on another auditor would
   *     have the copy do all of it twice, and one on the same auditor costs nothing
   */
  record Call(
      Method method,
      Supplier<Out> body,
      String kind,
      int cell,
      int turn,
      int spin,
      @Nullable String holder,
      @Nullable String feed,
      boolean spread,
      boolean mayTakeLong) {}

  record Answer(String node, In body) {}

  private final Loop loop;
  private final Network network;
  private final Cells cells;

  private final Owners owners;
  private final Retries retries;
  private final Substitutes substitutes;
  private final Set<Job> running = new LinkedHashSet<>();
  private final Map<String, Long> usualNanos = new HashMap<>();
  private List<String> readers = List.of();
  private Set<String> reading = Set.of();
  private Set<String> up = Set.of();

  Dispatcher(Loop loop, Network network, Cells cells, Owners owners, Retries retries) {
    this.owners = owners;
    this.retries = retries;
    this.loop = loop;
    this.network = network;
    this.cells = cells;
    substitutes = new Substitutes(cells);
  }

  List<String> readers() {
    return readers;
  }

  boolean isUp(String node) {
    return up.contains(node);
  }

  /** Says who should read and who is up, and hands out again what is slow or orphaned. */
  void review(List<String> nowReading, Set<String> nowUp) {
    if (!readers.equals(nowReading)) {
      reading = Set.copyOf(nowReading);
      substitutes.review(reading);
    }
    readers = nowReading;
    up = nowUp;
    long now = loop.nanoTime();
    for (Job job : List.copyOf(running)) {
      long patience = SLOW_NANOS + 4 * usualNanos.getOrDefault(job.call.kind, SLOW_NANOS);
      int doublings = Math.max(0, job.holders.size() - QUICK_REPEATS);
      if (job.holders.stream().noneMatch(up::contains)
          || (now - job.issuedAt) >> doublings > patience) {
        job.holders.stream()
            .findFirst()
            .ifPresent(
                node ->
                    retries.note(
                        job.call.method.name(),
                        node + (up.contains(node) ? " is slow" : " is silent")));
        issue(job);
      }
    }
  }

  CompletableFuture<Answer> send(Call call) {
    Job job = new Job(call, loop.nanoTime());
    running.add(job);
    issue(job);
    return job.result;
  }

  /** The node that a call would go to now, if any is up. */
  @Nullable String first(Call call) {
    return choose(new Job(call, loop.nanoTime()));
  }

  private void issue(Job job) {
    String node = choose(job);
    if (node == null) {
      return;
    }
    long issuedAt = loop.nanoTime();
    job.holders.add(node);
    job.issuedAt = issuedAt;
    loop.when(
        network.call(node, job.call.method, job.call.body.get(), TIMEOUT),
        (reply, failure) -> {
          job.holders.remove(node);
          if (failure != null) {
            fail(job, node, CallException.of(failure));
          } else if (running.remove(job)) {
            usualNanos.merge(job.call.kind, loop.nanoTime() - issuedAt, (a, b) -> (7 * a + b) / 8);
            job.result.complete(new Answer(node, reply));
          }
        });
  }

  /** If it was the auditor that failed, and not the store, the next review hands it out again. */
  private void fail(Job job, String node, CallException failure) {
    boolean byStore = failure.kind() == CallException.Kind.REFUSED;
    job.failedOn = node;
    if (!byStore) {
      retries.note(job.call.method.name(), node + ": " + failure.getMessage());
    }
    if ((byStore || ++job.failures > MAX_FAILURES) && running.remove(job)) {
      job.result.completeExceptionally(CaptureCalls.failure(failure));
    }
  }

  /** If no other may have it, a slow call goes to the same node again: it may have been lost. */
  private @Nullable String choose(Job job) {
    String same = job.holders.stream().filter(up::contains).findFirst().orElse(null);
    if (readers.isEmpty()) {
      return null;
    }
    if (same != null && job.call.mayTakeLong && loop.nanoTime() - job.begunAt < LONG_NANOS) {
      return same;
    }
    Stream<String> holder = Stream.ofNullable(job.call.holder).filter(up::contains);
    String feed = job.call.feed;
    if (feed != null) {
      return same != null ? same : holder.findFirst().orElseGet(() -> owners.of(feed, readers));
    }
    Stream<String> ofCell =
        cells.areMany() && !job.call.spread
            ? cells
                .helpers(job.call.cell, job.call.turn)
                .map(substitutes::of)
                .filter(reading::contains)
            : Stream.empty();
    long first = (long) job.call.turn + job.call.spin;
    Stream<String> any =
        IntStream.range(0, readers.size())
            .mapToObj(i -> readers.get(Math.floorMod(first + i, readers.size())));
    if (job.call.spread) {
      any = any.sorted(Comparator.comparingLong(this::spreadCalls));
    }
    return Stream.concat(Stream.concat(holder, ofCell), any)
        .filter(
            node ->
                !job.holders.contains(node) && (readers.size() == 1 || !node.equals(job.failedOn)))
        .findFirst()
        .orElse(same);
  }

  private long spreadCalls(String node) {
    return running.stream().filter(job -> job.call.spread && job.holders.contains(node)).count();
  }

  private static final class Job {
    final Call call;
    final long begunAt;
    final CompletableFuture<Answer> result = new CompletableFuture<>();
    final List<String> holders = new ArrayList<>();
    @Nullable String failedOn;
    long issuedAt;
    int failures;

    Job(Call call, long begunAt) {
      this.begunAt = begunAt;
      this.call = call;
    }
  }
}
