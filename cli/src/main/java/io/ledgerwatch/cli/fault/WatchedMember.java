package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A member of a user's own cluster. A command's exit status says little, so a fault counts once its
 * effect is seen: the member stops answering, restarts or falls behind, or the leader moves. A
 * node's work is done in order, so a fault lasts at least until then.
 */
final class WatchedMember implements Victim {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
  private static final Duration BETWEEN_RETURNS = Duration.ofMillis(500);

  /** A launcher that is stopped waits this long still, as it may rejoin. */
  private static final Duration USUAL_SHOWING = Duration.ofSeconds(5);

  /** Several heartbeats fall into this time. */
  private static final Duration STANDSTILL = Duration.ofMillis(1500);

  /** A flapping link is down for only a second. */
  private static final Duration FLAP = Duration.ofMillis(700);

  /** How often a failover may be ordered while its effect is awaited. */
  private static final int ORDERS = 6;

  private final String name;
  private final CommandVictim commands;
  private final MemberProbe store;
  private final Runnable requireGoingOn;
  private final List<Episode> inForce = new ArrayList<>();

  /** Those that the plan has not ended, though the member is back. */
  private final List<Episode> lapsed = new ArrayList<>();

  /** Those that have silenced the member, until the plan ends them. */
  private final Set<Episode> awaited = ConcurrentHashMap.newKeySet();

  /** What the member answered just before the fault that is about to be applied. */
  private Optional<String> lifeBefore = Optional.empty();

  /** {@code requireGoingOn} throws once a fault's effect is no longer worth waiting for. */
  WatchedMember(String name, CommandVictim commands, MemberProbe store, Runnable requireGoingOn) {
    this.requireGoingOn = requireGoingOn;
    this.name = name;
    this.commands = commands;
    this.store = store;
  }

  @Override
  public void backUp(Episode restore) throws IOException {
    commands.backUp(restore);
  }

  /**
   * Waits for a member that may still be starting, as only one that answers can be seen to stop.
   */
  void lookBefore(Episode episode) {
    if (episode.action().stops()
        && inForce.stream().anyMatch(other -> other.action().stops())
        && store.life(name).isPresent()) {
      inForce.stream().filter(other -> other.action().stops()).forEach(lapsed::add);
      inForce.removeAll(lapsed);
      commands.revived();
    }
    if (showsAsSilence(episode)) {
      within(
          store.patience(),
          () -> {
            lifeBefore = store.life(name);
            return lifeBefore.isPresent();
          });
    }
  }

  @Override
  public Optional<String> apply(Episode episode) throws IOException {
    boolean silences = showsAsSilence(episode);
    if (silences && lifeBefore.isEmpty()) {
      return Optional.empty();
    }
    inForce.add(episode);
    if (episode.action() == Action.FAILOVER) {
      applyUntilAnotherLeads(episode);
    } else if (silences) {
      applyUntilSilent(episode);
      watchForReturn(episode);
    } else if (showsAsStandstill(episode)) {
      applyUntilCutOff(episode);
    } else {
      Optional<String> note = commands.apply(episode);
      if (note.equals(Optional.of(CommandVictim.IDLE))
          && commands.isAlone(episode)
          && store.leader(Servers.setOf(name)).equals(Optional.of(name))) {
        throw new IOException(
            "the firewall met no packet between the leader and the members that it was to lose, so they reach each other in another way");
      }
      // Another fault can explain silence, but never an answer.
      if (episode.action().stops() && commands.confirms(episode)) {
        watchForReturn(episode);
      }
      return note;
    }
    return Optional.of("");
  }

  @Override
  public void takeUp(Episode episode) {
    commands.takeUp(episode);
  }

  @Override
  public void release(List<Episode> remaining) throws IOException {
    inForce.retainAll(remaining);
    awaited.retainAll(remaining);
    lapsed.retainAll(remaining);
    commands.release(remaining.stream().filter(episode -> !lapsed.contains(episode)).toList());
  }

  @Override
  public void abandon() throws IOException {
    inForce.clear();
    awaited.clear();
    commands.abandon();
  }

  /** A member that another fault has silenced, or may have, shows nothing more. */
  private boolean showsAsSilence(Episode episode) {
    return episode.action().stops() && inForce.stream().noneMatch(this::maySilence);
  }

  /** A bridge or a ring may cut only idle links, and a built-in cut is seen on its host. */
  private boolean showsAsStandstill(Episode episode) {
    return episode.action().cuts()
        && !episode.effect().isPartial()
        && !commands.confirms(episode)
        && store.replicas().contains(name);
  }

  /**
   * A leader, or several members together, may go on though cut off, and then the others stand
   * still.
   */
  private void applyUntilCutOff(Episode episode) throws IOException {
    boolean follows =
        episode.nodes().size() == 1
            && store.leader().filter(leader -> !leader.equals(name)).isPresent();
    commands.apply(episode);
    Standstill standstill =
        new Standstill(
            store,
            follows ? List.of(name) : store.replicas(),
            episode.effect().variant().equals(Effect.FLAPPING) ? FLAP : STANDSTILL);
    if (!within(store.patience(), standstill)) {
      throw unseen(episode, store.patience(), "the member went on answering and replicating");
    }
  }

  /**
   * A slowed member may answer too late, and a server may stop on a full disk, which is a built-in
   * fault. The built-in commands then confirm a kill on its host.
   */
  private boolean maySilence(Episode episode) {
    return episode.action().stops() || episode.effect().onNetwork() || commands.confirms(episode);
  }

  /**
   * Another server leads once another member does, or once this member's address leads to another
   * server. A cluster's manager refuses while it is still mending the last fault, so the order is
   * given again, but only while the same server still takes the writes.
   */
  private void applyUntilAnotherLeads(Episode episode) throws IOException {
    Optional<String> before = store.serverBehind(name);
    Order order = new Order(episode);
    order.give();
    BooleanSupplier moved =
        () -> {
          Optional<String> leader = store.leader(Servers.setOf(name));
          if (!leader.equals(Optional.of(name))) {
            return leader.isPresent();
          }
          Optional<String> now = store.serverBehind(name);
          if (now.equals(before) && order.isDueAgain()) {
            order.give();
          }
          return before.isPresent() && now.isPresent() && !now.equals(before);
        };
    // With no order taken, a change of leader has another cause.
    if (!within(store.failoverPatience(), moved) || !order.taken) {
      throw order.refusal.orElseGet(
          () -> unseen(episode, store.failoverPatience(), "no other server took the writes"));
    }
  }

  private final class Order {
    private final Episode episode;
    private Optional<IOException> refusal = Optional.empty();
    private long endedAt;
    private int given;
    private boolean taken;

    Order(Episode episode) {
      this.episode = episode;
    }

    void give() {
      try {
        commands.apply(episode);
        refusal = Optional.empty();
        taken = true;
      } catch (IOException e) {
        refusal = Optional.of(e);
      }
      given++;
      endedAt = System.nanoTime();
    }

    /**
     * Some managers exit with 0 as they refuse. But a service behind one endpoint answers first and
     * acts later, and a second order would fail it over again.
     */
    boolean isDueAgain() {
      return given < ORDERS
          && !(taken && store.hasOneEndpoint())
          && System.nanoTime() - endedAt > store.patience().toNanos() / ORDERS;
    }
  }

  /**
   * It looks while the command runs too, since a supervisor may have the member back by its end.
   */
  private void applyUntilSilent(Episode episode) throws IOException {
    // A member that restarts and goes on answering has died, but has not been paused.
    Predicate<Optional<String>> unharmed =
        episode.action() == Action.PAUSE ? Optional::isPresent : lifeBefore::equals;
    CompletableFuture<Void> seen = new CompletableFuture<>();
    Runnable watch =
        () -> {
          while (!seen.isDone() && unharmed.test(store.life(name))) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
          }
          seen.complete(null);
        };
    Threads.daemons("watch-" + name).newThread(watch).start();
    try {
      commands.apply(episode);
      if (!within(store.patience(), seen::isDone)) {
        throw unseen(episode, store.patience(), "the member went on answering");
      }
    } finally {
      seen.cancel(false);
    }
  }

  /** A supervisor may bring the member back long before the plan does. */
  private void watchForReturn(Episode episode) {
    awaited.add(episode);
    BooleanSupplier over = () -> !awaited.contains(episode);
    Runnable watch =
        () -> {
          while (!Shell.await(over, System.nanoTime() + BETWEEN_RETURNS.toNanos())) {
            if (store.life(name).isPresent()
                && !over.getAsBoolean()
                && commands.cameBack(episode)) {
              return;
            }
          }
        };
    Threads.daemons("return-" + name).newThread(watch).start();
  }

  private boolean within(Duration limit, BooleanSupplier condition) {
    long start = System.nanoTime();
    BooleanSupplier paced =
        () -> {
          boolean holds = condition.getAsBoolean();
          if (!holds && System.nanoTime() - start > USUAL_SHOWING.toNanos()) {
            requireGoingOn.run();
          }
          LockSupport.parkNanos(holds ? 0 : BETWEEN_LOOKS.toNanos());
          return holds;
        };
    return Shell.await(paced, start + limit.toNanos());
  }

  private static IOException unseen(Episode episode, Duration waited, String what) {
    return new IOException(
        "store.commands.%s ended with status 0, but for %d s %s"
            .formatted(episode.effect().command(), waited.toSeconds(), what));
  }
}
