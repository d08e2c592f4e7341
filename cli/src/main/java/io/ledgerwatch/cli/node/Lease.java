package io.ledgerwatch.cli.node;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A node's leave to use a real store. A host that stood still or was cut off may outlast its run,
 * and the prefix may by then be empty, or the next night's. So the leave runs out, unless the store
 * or the other hosts keep saying that the run goes on. Thread-safe.
 */
final class Lease implements Supplier<CompletableFuture<Boolean>> {
  private static final long RENEW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A run takes longer than this to end without a host, and to release its prefix. */
  private static final long LASTS_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long MARK_MILLIS = 1000;
  private static final long RENEWAL_MILLIS = 3000;
  private static final CompletableFuture<Boolean> GRANTED = CompletableFuture.completedFuture(true);

  private final Identity run;
  private final Panel panel;
  private final Supplier<CompletableFuture<RunMark.Word>> mark;
  private final Function<String, CompletableFuture<Optional<Greeting>>> hosts;
  private final LongSupplier nanoTime;
  private volatile long confirmedAtNanos;
  private volatile boolean released;
  private long askedAtNanos;
  private CompletableFuture<Boolean> renewal = GRANTED;

  /** It begins granted, since only a launcher that is in the run starts nodes. */
  Lease(
      Identity run,
      Panel panel,
      Supplier<CompletableFuture<RunMark.Word>> mark,
      Function<String, CompletableFuture<Optional<Greeting>>> hosts,
      LongSupplier nanoTime) {
    this.run = run;
    this.panel = panel;
    this.mark = mark;
    this.hosts = hosts;
    this.nanoTime = nanoTime;
    confirmedAtNanos = nanoTime.getAsLong();
    askedAtNanos = confirmedAtNanos;
  }

  /** Whether the store may be used now. It is known at once, unless the lease has run out. */
  @Override
  public CompletableFuture<Boolean> get() {
    long age = nanoTime.getAsLong() - confirmedAtNanos;
    CompletableFuture<Boolean> asked = age < RENEW_NANOS ? GRANTED : renew();
    return age < LASTS_NANOS ? GRANTED : asked.thenCompose(yes -> yes ? get() : asked);
  }

  /** A confirmation counts from when it was asked for, as this node may stand still meanwhile. */
  private synchronized CompletableFuture<Boolean> renew() {
    long now = nanoTime.getAsLong();
    if (renewal.isDone() && now - askedAtNanos >= RENEW_NANOS) {
      askedAtNanos = now;
      renewal =
          mark.get()
              .completeOnTimeout(RunMark.Word.NO_ANSWER, MARK_MILLIS, TimeUnit.MILLISECONDS)
              .thenCompose(this::confirm)
              .thenApply(
                  yes -> {
                    if (yes) {
                      confirmedAtNanos = now;
                    }
                    return yes;
                  });
    }
    return renewal;
  }

  private CompletableFuture<Boolean> confirm(RunMark.Word word) {
    if (word == RunMark.Word.RELEASED) {
      released = true;
    }
    if (released) {
      return CompletableFuture.completedFuture(false);
    }
    return word == RunMark.Word.HOLDS ? GRANTED : askHosts();
  }

  /**
   * The store under test may be down, or have lost the mark with all else. It takes most hosts, or
   * those that stood still together would vouch for each other.
   */
  private CompletableFuture<Boolean> askHosts() {
    CompletableFuture<Boolean> live = new CompletableFuture<>();
    Map<String, Greeting> heard = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> asked =
        panel.hosts().stream()
            .map(
                host ->
                    hosts
                        .apply(host)
                        .thenAccept(
                            greeting -> {
                              greeting.ifPresent(its -> heard.put(host, its));
                              if (Panel.atWork(heard).contains(run)
                                  && 2 * panel.holders(heard, run).size() > panel.hosts().size()) {
                                live.complete(true);
                              }
                            }))
            .toList();
    CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenRun(() -> live.complete(false));
    return live.completeOnTimeout(false, RENEWAL_MILLIS - MARK_MILLIS, TimeUnit.MILLISECONDS);
  }
}
