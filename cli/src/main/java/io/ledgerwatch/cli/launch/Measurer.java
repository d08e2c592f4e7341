package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.node.WorkerFiles;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.WorkerRecords;
import io.ledgerwatch.wire.Threads;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the report's latency and recovery fresh, on a thread of its own. */
final class Measurer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Measurer.class);

  private static final long LEAST_REST_NANOS = Duration.ofSeconds(5).toNanos();

  /** Each time it reads all records so far, so it rests this many times as long as that took. */
  private static final int REST = 100;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.daemons("measure"));
  private final Reporter reporter;
  private final WorkerRecords records;

  Measurer(Deployment deployment, Reporter reporter) {
    this.reporter = reporter;
    long workers =
        deployment.site().nodes().stream().filter(node -> node.role() == Node.Role.WORKER).count();
    WorkerRecords.Extent extent =
        workers == deployment.plan().harness().workerNodes()
            ? WorkerRecords.Extent.ALL_WORKERS
            : workers == 0 ? WorkerRecords.Extent.NO_WORKER : WorkerRecords.Extent.SOME_WORKERS;
    records = WorkerFiles.in(deployment.folder(), extent);
    rest(LEAST_REST_NANOS);
  }

  /** Measures once more. */
  @Override
  public synchronized void close() {
    thread.shutdownNow();
    measure();
  }

  private void rest(long nanos) {
    var unused = thread.schedule(this::again, nanos, TimeUnit.NANOSECONDS);
  }

  private synchronized void again() {
    if (!thread.isShutdown()) {
      long start = System.nanoTime();
      measure();
      rest(Math.max(LEAST_REST_NANOS, REST * (System.nanoTime() - start)));
    }
  }

  private void measure() {
    try {
      reporter.measure(records);
    } catch (UncheckedIOException e) {
      LOG.warn("Going on without the workers' records: {}", e.getMessage());
      reporter.measure(new WorkerRecords(Stream::empty, records.extent()));
    }
  }
}
