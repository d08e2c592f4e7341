package io.ledgerwatch.sql;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Answerers;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Connections to one server, opened when needed and kept for the next call. The callers' threads
 * bound their number. Nothing is ever tried twice, and a server that is down fails a call at once.
 *
 * <p>Each connection is asked which server it has reached. Once one reaches another, those to the
 * first are given up, so that calls do not go back and forth between the two.
 */
public final class Connections implements AutoCloseable {
  /** The SQLSTATEs of a missing schema, and of a missing table on PostgreSQL and on MariaDB. */
  private static final Set<String> NO_TABLES = Set.of("3F000", "42P01", "42S02");

  /** Every process gives this same state, whichever server its question reached. */
  private static final CopyState BALANCER = new CopyState("balancer", "", "", 0);

  private static final String WAVERING = " among other servers";

  /** No failover is undone sooner, and no balancer keeps to one server for longer. */
  private static final Duration SHORTEST_REIGN = Duration.ofSeconds(5);

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  private final String server;
  private final Opener opener;
  private final Deque<Idle> idle = new ArrayDeque<>();
  private final String whoQuery;
  private final Answerers answerers = new Answerers();

  /** The open connections that may be kept, each with the server that it has reached. */
  private final IdentityHashMap<Connection, String> current = new IdentityHashMap<>();

  private @Nullable BalancerWatch balancer;
  private boolean closed;
  private long keptNanos = Long.MAX_VALUE;
  private LongSupplier nanoTime = System::nanoTime;
  private long changedAt;
  private long lookedAt;

  private record Idle(Connection connection, long since) {}

  /** Makes a connection in auto-commit mode, with timeouts, ready for use. */
  public interface Opener {
    Connection open() throws SQLException;
  }

  /** Work on a connection, which leaves no transaction open when it returns. */
  public interface Work<T extends @Nullable Object> {
    T on(Connection connection) throws SQLException;
  }

  /**
   * Opens nothing yet.
   *
   * @param server names it in error messages
   * @param whoQuery gives text that differs between any two servers; empty if there is no such
   *     query
   */
  public Connections(String server, String whoQuery, Opener opener) {
    this.whoQuery = whoQuery;
    this.server = server;
    this.opener = opener;
    lookedAt = nanoTime.getAsLong();
  }

  /** For a server that ends idle sessions: closes those that have gone unused for this long. */
  public synchronized Connections keptFor(Duration unused, LongSupplier clock) {
    keptNanos = unused.toNanos();
    nanoTime = clock;
    lookedAt = clock.getAsLong();
    return this;
  }

  /**
   * For an endpoint that is said to be one copy, and may be a balancer: now and then a call gets a
   * new connection in place of a kept one, so that it meets the servers that a new client meets.
   */
  public synchronized void watchForABalancer(LongSupplier clock) {
    balancer = new BalancerWatch(clock);
  }

  /**
   * The state of a follower's endpoint, given that of the server which answered. While a watched
   * endpoint balances, a change of server is no restart, and so excuses no read that goes back.
   */
  public synchronized CopyState stateOfTheEndpoint(CopyState ofOneServer) {
    return balancer != null && balancer.isBalancing() ? BALANCER : ofOneServer;
  }

  /**
   * The state of a member's endpoint, given that of the server which answered. A name or a proxy
   * may lead a few connections to another server, and then to the first again. Equal tokens before
   * and after would hide that, so they differ for a while, and reads may go back meanwhile.
   */
  public synchronized CopyState stateOfAMember(CopyState own) {
    boolean showsAMove = !own.life().isEmpty();
    if (balancer == null || !(showsAMove ? balancer.isWavering() : balancer.hasJustMoved())) {
      return own;
    }
    return new CopyState(
        showsAMove ? own.life() + WAVERING : "",
        own.tail().isEmpty() ? "" : own.tail() + WAVERING,
        own.history(),
        own.historyStart(),
        true,
        own.breaks(),
        own.historyBegan());
  }

  /** Says that the endpoint has answered in some other way for a moment, as if it had strayed. */
  public synchronized void waver() {
    if (balancer != null) {
      balancer.waver();
    }
  }

  synchronized String serverOf(Connection lent) {
    return current.getOrDefault(lent, "");
  }

  /** Does the work, or throws a {@link StoreException} whose cause is the driver's exception. */
  public <T extends @Nullable Object> T call(Work<T> work) {
    Connection connection = take();
    boolean sound = false;
    try {
      T result = work.on(connection);
      sound = true;
      return result;
    } catch (SQLException e) {
      throw failed(e);
    } finally {
      giveBack(connection, sound);
    }
  }

  /** Lends a connection, until {@link #giveBack}. */
  public Connection take() {
    for (Connection old = pollTooOld(); old != null; old = pollTooOld()) {
      discard(old);
    }
    Connection kept = poll();
    if (kept != null && isToBeReplaced()) {
      giveBack(kept, false);
      kept = null;
    }
    try {
      return kept == null ? open() : kept;
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  /**
   * For a caller that has found no writer. A name or a proxy may lead to another server by now,
   * while the old one still answers as a reader, and only a new connection shows that. It opens one
   * in place of a kept one, at most twice a second.
   */
  public void lookAgain() {
    synchronized (this) {
      if (nanoTime.getAsLong() - lookedAt < BETWEEN_LOOKS.toNanos()) {
        return;
      }
      lookedAt = nanoTime.getAsLong();
    }
    Optional.ofNullable(poll()).ifPresent(kept -> giveBack(kept, false));
    try {
      giveBack(open(), true);
    } catch (SQLException e) {
      throw failed(e);
    }
  }

  /** Keeps a sound connection, and closes any other. */
  public void giveBack(Connection connection, boolean sound) {
    synchronized (this) {
      if (sound && !closed && current.containsKey(connection)) {
        idle.push(new Idle(connection, nanoTime.getAsLong()));
        return;
      }
      current.remove(connection);
    }
    discard(connection);
  }

  /**
   * The exception to throw for a failed call. If the server went away, the idle connections are
   * dead too, and each would fail one more call after it is back; so they are dropped.
   */
  public StoreException failed(SQLException cause) {
    String state = String.valueOf(cause.getSQLState());
    if (state.startsWith("08") || state.startsWith("57P")) {
      dropIdle();
    }
    StoreException.Kind kind =
        NO_TABLES.contains(state) ? StoreException.Kind.NO_TABLES : StoreException.Kind.UNAVAILABLE;
    return new StoreException(kind, server + ": " + cause.getMessage(), cause);
  }

  /** The SQLSTATE behind a failed call, or the empty string. */
  public static String state(StoreException failure) {
    return failure.getCause() instanceof SQLException cause && cause.getSQLState() != null
        ? cause.getSQLState()
        : "";
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    dropIdle();
  }

  /** Which servers its connections have reached. */
  public Answerers answerers() {
    return answerers;
  }

  private Connection open() throws SQLException {
    Connection connection = opener.open();
    String who;
    try {
      who = whoQuery.isEmpty() ? "" : Sql.text(connection, whoQuery).orElse("");
    } catch (SQLException e) {
      discard(connection);
      throw e;
    }
    List<Connection> others = List.of();
    synchronized (this) {
      noteChange(who);
      answerers.note(who);
      if (balancer != null) {
        balancer.reached(who);
      }
      current.put(connection, who);
      if (!(balancer == null ? answerers.balances() : balancer.isBalancing())) {
        current.values().removeIf(other -> !other.equals(who));
        others =
            idle.stream().map(Idle::connection).filter(one -> !current.containsKey(one)).toList();
        idle.removeIf(one -> !current.containsKey(one.connection));
      }
    }
    others.forEach(Connections::discard);
    return connection;
  }

  /** A server that comes back once another has served for some time has failed back. */
  private synchronized void noteChange(String who) {
    if (!who.equals(answerers.last())) {
      long now = nanoTime.getAsLong();
      if (now - changedAt >= SHORTEST_REIGN.toNanos()) {
        answerers.forgetEarlier();
      }
      changedAt = now;
    }
  }

  private synchronized boolean isToBeReplaced() {
    return balancer != null && balancer.takeTurn();
  }

  private synchronized @Nullable Connection poll() {
    return idle.isEmpty() ? null : idle.pop().connection;
  }

  private synchronized @Nullable Connection pollTooOld() {
    if (idle.isEmpty() || nanoTime.getAsLong() - idle.getLast().since < keptNanos) {
      return null;
    }
    Connection old = idle.removeLast().connection;
    current.remove(old);
    return old;
  }

  private void dropIdle() {
    takeIdle().forEach(Connections::discard);
  }

  private synchronized List<Connection> takeIdle() {
    List<Connection> taken = idle.stream().map(Idle::connection).toList();
    idle.clear();
    taken.forEach(current::remove);
    return taken;
  }

  /** Closes a connection that another thread may be using. */
  public static void abort(Connection connection) {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException ignored) {
      // The server ends its side, and drops a temporary slot, when the socket closes.
    }
  }

  /** Closes a connection that may be broken. */
  public static void discard(Connection connection) {
    try {
      connection.close();
    } catch (SQLException ignored) {
      // The server ends its side when the socket closes.
    }
  }
}
