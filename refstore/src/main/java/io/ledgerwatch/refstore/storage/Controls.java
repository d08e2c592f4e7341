package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.mvstore.Table;
import io.ledgerwatch.mvstore.TableHost;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** The legal behaviour of a copy that looks like a bug, and must never fail a run. */
final class Controls {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final int REDELIVERED_VERSIONS = 1000;

  private final TableHost host;
  private final Loop loop;
  private final Table table;
  private final Puller puller;
  private final long versionsPerCommit;

  Controls(TableHost host, Puller puller, long versionsPerCommit) {
    this.versionsPerCommit = versionsPerCommit;
    this.host = host;
    this.loop = host.loop();
    this.table = host.table();
    this.puller = puller;
  }

  void start(Arming arming) {
    Duration length =
        Collections.min(List.of(arming.length().multipliedBy(arming.count()), Duration.ofDays(10)));
    long end = loop.nanoTime() + length.toNanos();
    switch (arming.bug()) {
      case REPLICA_BEHIND -> puller.pause(length);
      case REDELIVERY -> repeat(end, () -> puller.rewind(redeliverable()));
      case HISTORY_COLLECTED -> {
        host.markUnsound();
        repeat(end, () -> table.collect(table.applied()));
      }
      default -> throw new IllegalArgumentException(arming.bug() + " is no control of a copy");
    }
  }

  /** The log may be trimmed below the floor. */
  private long redeliverable() {
    return Math.min(REDELIVERED_VERSIONS * versionsPerCommit, table.applied() - table.floor());
  }

  private void repeat(long endNanos, Runnable step) {
    if (loop.nanoTime() - endNanos < 0) {
      step.run();
      loop.schedule(PERIOD, () -> repeat(endNanos, step));
    }
  }
}
