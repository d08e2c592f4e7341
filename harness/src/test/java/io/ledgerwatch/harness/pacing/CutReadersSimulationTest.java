package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.Stage;
import io.ledgerwatch.harness.reads.Readers;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.reads.SuspicionBook;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.sim.engine.Cores;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.StreamingStore;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A fleet's readers on machines of one core, and the pace that they allow. At the full rate one
 * area takes a third of a core. The rest of the audit takes no time.
 */
class CutReadersSimulationTest {
  private static final Bank BANK = new Bank(1, 9_000_000, 45_000_000, 0, 5);
  private static final RunSpec SPEC =
      Specs.lasting(Specs.on(Specs.of(BANK, 8, 0, 6, 1, 28), 80_000), Duration.ofMinutes(2));
  private static final int SHARDS = 9;

  /** Of each shard. It writes three rows, which are listed and then read. */
  private static final int RATE = 8000;

  private static final long NANOS_PER_ROW = 1_000_000_000L / 3 / (6 * RATE);
  private static final Duration TICK = Duration.ofMillis(50);

  private final World world = new World(1);
  private final StreamingStore store = new StreamingStore(BANK, SHARDS, NANOS_PER_ROW);
  private final Throttle throttle = new Throttle(SPEC, Pace.NONE, 0);
  private final Map<String, Readers> readers = new TreeMap<>();
  private final Set<String> away = new HashSet<>();
  private Reading facts = Reading.NONE;
  private long waitUntil;

  @Test
  void theLoadGoesOnWhileAThirdOfTheReadersAreCutOff() {
    start();
    run(10);
    assertThat(run(2)).as("the share of the rate before the cut").isGreaterThan(0.95);

    List<String> ring = new Cells(SPEC).helpers(0).toList();
    cut(IntStream.of(2, 3, 4, 5, 10, 11).mapToObj(ring::get).toList());
    List<Double> shares = new ArrayList<>(List.of(run(10), run(10)));
    heal();
    shares.add(run(10));

    long lostMillis =
        facts.areas().stream()
            .mapToLong(area -> area.withdrawnMillis() + 42_000 - area.keptUpMillis())
            .max()
            .orElseThrow();
    long unreadMillis = facts.counts(Instant.EPOCH).longestUnreadMillis();
    assertThat(shares).as("the share of the rate in each 10 s").allMatch(share -> share > 0.75);
    assertThat(unreadMillis).as("the longest time unread").isLessThan(3000);
    assertThat(lostMillis).as("the time that the load must make up").isLessThan(4000);
  }

  private void start() {
    Roster.of(SPEC).all().forEach(this::startNode);
    SimNode leader = world.start("leader");
    leader.every(TICK, this::load);
    leader.every(Duration.ofMillis(500), store::commitAHeartbeat);
    leader.every(
        Duration.ofSeconds(1),
        () ->
            readers.forEach(
                (node, its) -> facts = away.contains(node) ? facts : facts.merge(its.reading())));
  }

  /** In a fleet, what has been read travels only towards the leader. */
  private void startNode(String name) {
    SimNode node = world.start(name);
    InstantSource time = () -> Instant.EPOCH.plusNanos(world.nowNanos());
    readers.put(
        name,
        new Readers(
            SPEC,
            node,
            node,
            store.connect(node, new Cores(world, 1)),
            copy -> false,
            time.withZone(ZoneOffset.UTC),
            () -> 0,
            () -> Optional.of(Reading.NONE),
            () -> true,
            new SuspicionBook(name, Suspicions.NONE, all -> assertThat(all.open()).isEmpty()),
            new Readers.Listener() {
              @Override
              public void behind() {
                long until = world.nowNanos() + 500 * World.MILLISECOND;
                waitUntil = away.contains(name) ? waitUntil : until;
              }
            }));
  }

  private void load() {
    long now = world.nowNanos();
    double rate = throttle.rate() == 0 ? RATE : Math.min(RATE, throttle.rate());
    store.commit(now < waitUntil ? 0 : Math.round(rate * TICK.toMillis() / 1000));
    Stage history = new Stage("history", false, now, 0, 0, false);
    throttle.see(now, store.newest(), List.of(history), TICK.toMillis());
    throttle.seeReaders(now, facts.lateSteps(), facts.missedSteps(), true);
  }

  private void cut(List<String> nodes) {
    away.addAll(nodes);
    nodes.forEach(node -> world.isolate(node, true));
  }

  /** Their connections to the store are back a moment before those to the other auditors. */
  private void heal() {
    for (String node : away) {
      world.isolate(node, false);
      for (String other : readers.keySet()) {
        world.cut(other, node);
        world.after(world.nanosBetween(500, 1500), () -> world.heal(other, node));
      }
    }
    away.clear();
  }

  /** Gives the share of the full rate. */
  private double run(int seconds) {
    long before = store.newest();
    world.run(Duration.ofSeconds(seconds));
    return (store.newest() - before) / (double) (RATE * seconds);
  }
}
