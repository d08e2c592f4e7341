package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.mariadb.binlog.Doubt;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import io.ledgerwatch.mariadb.server.WriteTargets;
import io.ledgerwatch.sql.Connections;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Asks every member for its role several times a second, from the first time that it is needed. */
public final class SourceWatch implements WriteTargets {
  private static final Duration TURN = Duration.ofMillis(200);
  private static final Duration LIMIT = Duration.ofSeconds(2);

  private final List<MariaServer> servers;
  private final List<Connections> connections;
  private final SourceChoice choice;
  private final ScheduledExecutorService polls;
  private final CountDownLatch firstAnswers;
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile List<Integer> writers = List.of();
  private volatile boolean multiPrimary;
  private volatile boolean unordered;
  private final AtomicInteger takeovers = new AtomicInteger();
  private List<Integer> lastWriters = List.of();

  public SourceWatch(List<MariaServer> servers) {
    this.servers = servers;
    connections = servers.stream().map(server -> server.connections(LIMIT)).toList();
    choice = new SourceChoice(servers.size(), System::nanoTime);
    polls = Executors.newScheduledThreadPool(servers.size(), task -> Pool.daemon("poll", task));
    firstAnswers = new CountDownLatch(servers.size());
  }

  @Override
  public List<Integer> now() {
    if (!started.get() && started.compareAndSet(false, true)) {
      IntStream.range(0, servers.size()).forEach(this::start);
    }
    try {
      firstAnswers.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreException.of(e);
    }
    if (unordered) {
      throw noCommonOrder();
    }
    List<Integer> known = writers;
    return known.isEmpty() ? chosen() : known;
  }

  @Override
  public boolean isMultiPrimary() {
    return multiPrimary || now().size() > 1;
  }

  /**
   * A binlog does not show the group's mode, so a later reader could not tell that its commits have
   * no common order. The run therefore writes nothing in that mode. Polls come too late to be sure
   * of that, so each heartbeat asks for itself.
   */
  @Override
  public void requireCommonOrder(Connection connection) throws SQLException {
    if (servers.get(0).options().replication() == ReplicationMode.GROUP
        && GroupNumbers.areUnordered(connection)) {
      throw noCommonOrder();
    }
  }

  @Override
  public int takeovers() {
    return takeovers.get();
  }

  @Override
  public void close() {
    polls.shutdownNow();
    connections.forEach(Connections::close);
  }

  private static StoreException noCommonOrder() {
    return new StoreException(StoreException.Kind.WITHHELD, Doubt.UNORDERED.reason());
  }

  private synchronized List<Integer> chosen() {
    return choice.writers();
  }

  private void start(int member) {
    polls.execute(
        () -> {
          poll(member);
          firstAnswers.countDown();
          var unused =
              polls.scheduleWithFixedDelay(
                  () -> poll(member), TURN.toMillis(), TURN.toMillis(), TimeUnit.MILLISECONDS);
        });
  }

  private void poll(int member) {
    try {
      if (writers.isEmpty() && firstAnswers.getCount() == 0) {
        connections.get(member).lookAgain();
      }
      MemberRole role =
          connections.get(member).call(on -> MemberRole.of(on, servers.get(member).options()));
      if (role.inGroup() && role.writable()) {
        unordered = connections.get(member).call(GroupNumbers::areUnordered);
      }
      choice.note(member, role);
    } catch (RuntimeException silent) {
      choice.note(member, null);
    }
    synchronized (this) {
      // The first to answer may be a source that has been replaced.
      writers = firstAnswers.getCount() > 0 ? List.of() : chosen();
      if (writers.size() > 1 || unordered) {
        multiPrimary = true;
      }
      if (!writers.isEmpty()) {
        takeovers.addAndGet(writers.containsAll(lastWriters) ? 0 : 1);
        lastWriters = writers;
      }
    }
  }
}
