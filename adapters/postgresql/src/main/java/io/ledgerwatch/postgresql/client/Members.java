package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.jdbc.JournalOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster's servers, and which of them is the primary. A deposed primary may still think that it
 * is one, so only a writable server on the highest timeline that any server has shown counts.
 */
public final class Members implements AutoCloseable {
  private static final Duration TURN = Duration.ofMillis(200);

  /** After this, a silent server's timeline is taken for one that its operator gave up. */
  private static final Duration MEMORY = Duration.ofSeconds(30);

  /**
   * Heartbeats keep a member's WAL moving. One that stands still for so many turns may have been
   * deposed, while its address leads new connections to its successor.
   */
  private static final int STILL_TURNS = 10;

  private final List<PostgresServer> servers;
  private final Seen[] seen;

  /** Whether each address is said to spread its connections over readers. */
  private final boolean[] balances;

  /** Those of a throwaway cluster never lead to another server. */
  private final boolean addressesMayMove;

  /** Only a member's own polls use its entry. */
  private final Stillness[] still;

  private final CountDownLatch firstAnswers;
  private final ScheduledExecutorService polls;

  private final List<IntConsumer> watchers = new CopyOnWriteArrayList<>();

  /** Whether the last caller that needed the primary found none. */
  private volatile boolean isPrimaryMissed;

  private record Seen(
      boolean writable, long timeline, long atNanos, String state, String started) {}

  private record Stillness(long position, int turns) {}

  public Members(StoreSettings settings) {
    servers = PostgresServer.all(settings);
    addressesMayMove = !settings.owned();
    balances = new boolean[servers.size()];
    for (int i = 0; i < balances.length; i++) {
      List<String> balanced = JournalOptions.of(servers.get(i).options().all()).balanced();
      balances[i] = balanced.contains(settings.endpoints().get(i));
    }
    seen = new Seen[servers.size()];
    Arrays.fill(seen, new Seen(false, 0, System.nanoTime(), "a server has not answered yet", ""));
    still = new Stillness[servers.size()];
    Arrays.fill(still, new Stillness(0, 0));
    firstAnswers = new CountDownLatch(servers.size());
    polls =
        Executors.newScheduledThreadPool(
            servers.size(),
            task -> {
              Thread thread = new Thread(task, "store-poll");
              thread.setDaemon(true);
              return thread;
            });
    for (int i = 0; i < servers.size(); i++) {
      int member = i;
      polls.execute(
          () -> {
            poll(member);
            firstAnswers.countDown();
          });
      polls.scheduleWithFixedDelay(
          () -> poll(member), TURN.toMillis(), TURN.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  public List<PostgresServer> servers() {
    return servers;
  }

  public PostgresServer primary() {
    return servers.get(primaryIndex());
  }

  /** Fails as "unavailable", saying what each server is, if none is the primary. */
  public int primaryIndex() {
    OptionalInt found = findPrimary();
    isPrimaryMissed = found.isEmpty();
    return found.orElseThrow(
        () ->
            new StoreException(
                StoreException.Kind.UNAVAILABLE, "no endpoint is the primary: " + states()));
  }

  public OptionalInt findPrimary() {
    try {
      var unused = firstAnswers.await(PostgresServer.USUAL.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Seen[] now = lastSeen();
    long highest =
        Arrays.stream(now)
            .filter(each -> System.nanoTime() - each.atNanos < MEMORY.toNanos())
            .mapToLong(Seen::timeline)
            .max()
            .orElse(0);
    return IntStream.range(0, now.length)
        .filter(i -> now[i].writable && now[i].timeline >= highest)
        .filter(i -> !balances[i])
        .findFirst();
  }

  /** From now on, names each member that is behind a writable one's timeline, at every poll. */
  public void watchDeposed(IntConsumer watcher) {
    watchers.add(watcher);
  }

  /** Fails as "unavailable" for a deposed primary: its WAL is no longer the cluster's. */
  public Position requireCurrent(PostgresServer server, Position position) {
    // A readers' address leads to the primary itself while there is no reader.
    if (position.writable()
        && !server.equals(primary())
        && !position.started().equals(lastSeen()[primaryIndex()].started)) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          server.endpoint() + " takes writes, but " + primary().endpoint() + " is the primary");
    }
    return position;
  }

  @Override
  public void close() {
    polls.shutdownNow();
    servers.forEach(PostgresServer::close);
  }

  private void poll(int member) {
    PostgresServer server = servers.get(member);
    try {
      Stillness before = still[member];
      if (addressesMayMove && (isPrimaryMissed || before.turns == STILL_TURNS)) {
        server.reads().lookAgain();
      }
      Position at = Position.of(server);
      boolean stands = at.showsWal() && at.newest() == before.position;
      still[member] = new Stillness(at.newest(), stands ? before.turns % STILL_TURNS + 1 : 0);
      String state =
          "%s is %s on timeline %d"
              .formatted(
                  server.endpoint(), at.writable() ? "writable" : "a standby", at.timeline());
      if (at.writable()) {
        isPrimaryMissed = false;
      }
      note(member, new Seen(at.writable(), at.timeline(), System.nanoTime(), state, at.started()));
      Seen[] all = lastSeen();
      IntStream.range(0, all.length)
          .filter(other -> at.writable() && all[other].timeline < at.timeline())
          .forEach(other -> watchers.forEach(watcher -> watcher.accept(other)));
    } catch (RuntimeException e) {
      Seen last = lastSeen()[member];
      note(
          member, new Seen(false, last.timeline, last.atNanos, String.valueOf(e.getMessage()), ""));
    }
  }

  private synchronized void note(int member, Seen now) {
    seen[member] = now;
  }

  private synchronized Seen[] lastSeen() {
    return seen.clone();
  }

  private String states() {
    return Arrays.stream(lastSeen()).map(Seen::state).collect(Collectors.joining("; "));
  }
}
