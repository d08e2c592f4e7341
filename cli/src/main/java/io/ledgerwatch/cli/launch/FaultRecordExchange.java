package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.fault.FaultRecordBook;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.auditor.RunObserver.Known;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.Reporter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Passes the launchers' deeds and reasons between the hosts of a fleet, through the auditors, and
 * on to the report.
 */
final class FaultRecordExchange {
  private static final Duration TICK = Duration.ofMillis(25);

  private final Plan plan;
  private final Site site;
  private final RunObserver observer;
  private final FaultRecordBook book;
  private final Reporter reporter;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
  private long askedAt = System.nanoTime();
  private volatile Duration period = Duration.ZERO;
  private volatile boolean wasLed;

  FaultRecordExchange(
      Plan plan, Site site, RunObserver observer, FaultRecordBook book, Reporter reporter) {
    this.plan = plan;
    this.site = site;
    this.observer = observer;
    this.book = book;
    this.reporter = reporter;
  }

  /** Asks the auditors, and tells them what this launcher knows. */
  CompletableFuture<Optional<Known>> poll() {
    askedAt = System.nanoTime();
    period = polling().usual();
    observer.learn(Facts.of(book.known()));
    return observer.poll();
  }

  void hear(Known known) {
    if (site.host() != null) {
      wasLed |= known.state().reachesStore();
      period = polling().after(known.state(), plan.duration());
      book.note(known.saved().facts().part(FaultRecords.NONE));
      report(book, reporter);
    }
  }

  static void report(FaultRecordBook book, Reporter reporter) {
    book.tellFaults(reporter::fault);
    book.known().reasons().forEach(reporter::cause);
  }

  /** Waits for some work, and meanwhile stays in touch. {@code each} runs at every tick. */
  <T> T during(CompletableFuture<T> work, Runnable each) {
    while (!work.isDone()) {
      each.run();
      tick();
    }
    return work.join();
  }

  /** Has the close, or after it the other hosts, wait for this one. */
  void beat() {
    book.note(book.known().beat());
  }

  /** For a host that may be about to leave. */
  void tell() {
    if (site.host() != null) {
      asking.join();
      poll().join().ifPresent(this::hear);
    }
  }

  /**
   * Says this host's last word, and stays until its {@link Departure}, so that every host learns
   * the end, and how the last faults were ended.
   */
  void linger(BooleanSupplier owed, Interrupt interrupt) {
    List<String> hosts = Objects.requireNonNull(plan.fleet()).hosts();
    book.note(FaultRecords.lastWordOf(hosts.indexOf(site.host())));
    askedAt -= period.toNanos();
    Departure departure =
        new Departure(hosts.size(), site.linger(), site.polling().nearTheEnd(), System.nanoTime());
    do {
      tick(
          answer -> {
            if (answer.state().reachesStore()) {
              departure.told(System.nanoTime());
            }
          });
    } while (!interrupt.happened() && !departure.isDue(book.known(), owed, System.nanoTime()));
    asking.join();
  }

  /**
   * Until the store is up there is nothing to watch closely, and a starting node needs the core.
   */
  private Polling polling() {
    return wasLed || site.first() ? site.ownPolling() : site.polling();
  }

  /** Whether it is time for the next poll. */
  boolean isDue() {
    return asking.isDone() && System.nanoTime() - askedAt >= period.toNanos();
  }

  /** Lets a moment pass, and polls if that is due. */
  void tick() {
    tick(answer -> {});
  }

  private void tick(Consumer<Known> answered) {
    if (site.host() != null && isDue()) {
      asking = poll().thenAcceptAsync(answer -> answer.ifPresent(answered.andThen(this::hear)));
    }
    LockSupport.parkNanos(TICK.toNanos());
  }
}
