package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.fault.FaultRecordBook;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.auditor.RunObserver.Known;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.Reporter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Passes the launchers' deeds and reasons between the hosts of a fleet, through the auditors, and
 * on to the report.
 */
final class FaultRecordExchange {
  private static final Duration TICK = Duration.ofMillis(25);

  /** How much longer a host that still owes something may be silent before it counts as gone. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Site site;
  private final RunObserver observer;
  private final FaultRecordBook book;
  private final Reporter reporter;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
  private long askedAt = System.nanoTime();

  FaultRecordExchange(Site site, RunObserver observer, FaultRecordBook book, Reporter reporter) {
    this.site = site;
    this.observer = observer;
    this.book = book;
    this.reporter = reporter;
  }

  /** Asks the auditors, and tells them what this launcher knows. */
  CompletableFuture<Optional<Known>> poll() {
    observer.learn(Facts.of(book.known()));
    return observer.poll();
  }

  void hear(Known known) {
    if (site.host() != null) {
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
   * Stays until the launchers have had nothing new to say for as long as a host lingers, so that
   * every host learns the end, and how the last faults were ended.
   */
  void linger(BooleanSupplier owed, Interrupt interrupt) {
    FaultRecords last = book.known();
    long changedAt = System.nanoTime();
    while (!interrupt.happened()) {
      tick();
      if (!last.equals(book.known())) {
        last = book.known();
        changedAt = System.nanoTime();
      }
      Duration quiet = Duration.ofNanos(System.nanoTime() - changedAt);
      if (quiet.compareTo(site.linger()) > 0
          && (quiet.compareTo(site.linger().plus(PATIENCE)) > 0 || !owed.getAsBoolean())) {
        break;
      }
    }
    asking.join();
  }

  private boolean isDue() {
    return asking.isDone() && System.nanoTime() - askedAt > site.pollPeriod().toNanos();
  }

  private void tick() {
    if (site.host() != null && isDue()) {
      askedAt = System.nanoTime();
      asking = poll().thenAcceptAsync(answer -> answer.ifPresent(this::hear));
    }
    LockSupport.parkNanos(TICK.toNanos());
  }
}
