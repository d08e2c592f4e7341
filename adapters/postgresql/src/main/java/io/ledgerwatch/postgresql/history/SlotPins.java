package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.sql.Sql;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Moves the run's slot up to the lowest pin of this process. A slot cannot go back, so it follows
 * only pins that are renewed: the audit's, and not one that a command sets for a single read.
 */
public final class SlotPins implements Pins, AutoCloseable {
  /** Each move reads the WAL since the slot's restart point again. */
  private static final Duration BETWEEN_MOVES = Duration.ofSeconds(5);

  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(1);

  /** A limit of -1 is none. A slot holds WAL while it is being made, too. */
  private static final String SHARE =
      """
      SELECT (pg_current_wal_lsn() - restart_lsn) / least(?, nullif(
          pg_size_bytes(current_setting('max_slot_wal_keep_size')), -1))::numeric
      FROM pg_replication_slots, CAST(? AS text) AS run
      WHERE slot_name = run
        OR (starts_with(slot_name, run) AND slot_type = 'logical' AND confirmed_flush_lsn IS NULL)
      ORDER BY restart_lsn""";

  private final Members members;
  private final long budgetBytes;
  private final Pool questions = new Pool("pin", 2, PostgresServer.QUICK);
  private final Pool moves = new Pool("move-slot", 1, Duration.ofSeconds(1));
  private final Pool sweeps = new Pool("stray-slots", 1, BETWEEN_SWEEPS);
  private final Pool keeping = new Pool("keep-slot", 2, BETWEEN_SWEEPS);
  private final Pool holding = new Pool("hold-wal", 1, BETWEEN_SWEEPS);
  private final Optional<StraySlots> strays;
  private final WalHolds holds;
  private final Map<String, Pin> pins = new HashMap<>();
  private long sweptAt = System.nanoTime() - BETWEEN_SWEEPS.toNanos();
  private long movedAt = System.nanoTime() - BETWEEN_MOVES.toNanos();

  private record Pin(long version, long untilNanos) {}

  /** {@code owned} is for a throwaway cluster, where no slot can be left behind. */
  public SlotPins(Members members, long budgetBytes, boolean owned) {
    strays = owned ? Optional.empty() : Optional.of(new StraySlots(members));
    holds = new WalHolds(members);
    this.members = members;
    this.budgetBytes = budgetBytes;
  }

  @Override
  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
    // A move that fails is made up for by the next, and until then shows in the share.
    note(name, version, lease).ifPresent(lowest -> moves.run(() -> move(lowest)));
    if (sweepIsDue()) {
      strays.ifPresent(slots -> sweeps.run(slots::sweep));
      var unusedKeep = keeping.run(() -> keep(version));
      var unusedHold = holding.run(() -> holds.renew(lowest()));
    }
    return questions.call(
        () -> {
          PostgresServer primary = members.primary();
          return primary
              .call(
                  PostgresServer.QUICK,
                  connection ->
                      Sql.text(connection, SHARE, budgetBytes, primary.layout().runName()))
              .map(Double::parseDouble)
              .orElse(0.0);
        });
  }

  @Override
  public synchronized CompletableFuture<Void> unpin(String name) {
    pins.remove(name);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {
    questions.close();
    moves.close();
    sweeps.close();
    keeping.close();
    holding.close();
    holds.close();
  }

  /**
   * Others may drop the slot, or end its guard, at any time. A cluster that lacks the publication
   * may be at lower versions, where no reader asks for its history.
   */
  private void keep(long version) {
    PostgresServer primary = members.primary();
    Slot.of(primary.layout()).keep(primary, strays.isPresent());
    new Renewal(primary).requireWhole(version);
  }

  private synchronized boolean sweepIsDue() {
    long now = System.nanoTime();
    boolean due = now - sweptAt >= BETWEEN_SWEEPS.toNanos();
    sweptAt = due ? now : sweptAt;
    return due;
  }

  /** Returns the version to move the slot to, if a move is due. */
  private synchronized OptionalLong note(String name, long version, Duration lease) {
    long now = System.nanoTime();
    pins.values().removeIf(pin -> pin.untilNanos - now < 0);
    boolean renewed = pins.containsKey(name);
    pins.merge(
        name,
        new Pin(version, now + lease.toNanos()),
        (old, next) -> new Pin(Math.max(old.version, version), next.untilNanos));
    if (!renewed || now - movedAt < BETWEEN_MOVES.toNanos()) {
      return OptionalLong.empty();
    }
    movedAt = now;
    return OptionalLong.of(lowest());
  }

  private synchronized long lowest() {
    return pins.values().stream().mapToLong(Pin::version).min().orElse(0);
  }

  private void move(long version) {
    PostgresServer primary = members.primary();
    primary.run(
        PostgresServer.SLOW,
        connection -> {
          long era = Publication.of(primary.layout()).origin(connection).era();
          if (Lsn.era(version) == era) {
            Slot.of(primary.layout()).advance(connection, version - era);
          }
        });
  }
}
