package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.cli.node.Greeting;
import io.ledgerwatch.cli.node.Greeting.Stage;
import io.ledgerwatch.cli.node.Panel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whom a waiting host asks. A first connection from every host of a large fleet takes
 * seconds of a core, so each host watches only one of the panel, which tells it when the run
 * begins. It asks them all only if it has come too late for that. The panel's own hosts watch the
 * founder and ask each other now and then, and the founder asks them all the time.
 */
final class Lookout {
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(100);

  /** With this, a host of the panel gets about 100 questions a second from its watchers. */
  private static final Duration PAUSE_FOR_A_HOST = Duration.ofNanos(500_000);

  private static final Duration PERIOD_FOR_A_HOST = Duration.ofMillis(10);

  /** A host that is silent for so many looks loses its watchers. Most are only a moment late. */
  private static final int SILENT_LOOKS = 5;

  private final Panel panel;
  private final String host;
  private final Function<List<String>, Map<String, Greeting>> lobby;
  private final LongSupplier nanoTime;
  private final Duration pause;
  private final long periodNanos;
  private final RandomGenerator random;
  private String watched;
  private @Nullable Greeting seen;
  private int silentLooks;
  private long gapNanos;
  private long dueAtNanos;

  /**
   * The first look gives greetings, whatever they are.
   *
   * @param fleet all of the plan's hosts
   * @param lobby gives the greetings of those of some hosts that answer
   */
  Lookout(
      Panel panel,
      String host,
      List<String> fleet,
      Function<List<String>, Map<String, Greeting>> lobby,
      LongSupplier nanoTime) {
    this.panel = panel;
    this.host = host;
    this.lobby = lobby;
    this.nanoTime = nanoTime;
    Duration scaled = PAUSE_FOR_A_HOST.multipliedBy(fleet.size());
    pause = scaled.compareTo(SHORTEST_PAUSE) > 0 ? scaled : SHORTEST_PAUSE;
    periodNanos = Math.max(2 * pause.toNanos(), PERIOD_FOR_A_HOST.toNanos() * fleet.size());
    gapNanos = periodNanos;
    dueAtNanos = nanoTime.getAsLong();
    int index = fleet.indexOf(host);
    random = new SplittableRandom(index);
    watched = isOfThePanel() ? panel.founder() : panel.hosts().get(index % panel.hosts().size());
  }

  /** The time between two looks. */
  Duration pause() {
    return pause;
  }

  /** Looks once. It gives greetings if there is news, and otherwise once a period. */
  Optional<Map<String, Greeting>> look() {
    boolean due = nanoTime.getAsLong() - dueAtNanos >= 0;
    if (host.equals(panel.founder()) || (due && isOfThePanel())) {
      return Optional.of(give(lobby.apply(panel.hosts()), false));
    }
    Map<String, Greeting> glance = lobby.apply(List.of(watched));
    Greeting greeting = glance.get(watched);
    boolean news = greeting != null && !greeting.equals(seen);
    // The watched host may be left over from another run, so no host watches one for ever.
    boolean stale = due && seen != null && !news;
    seen = greeting == null ? seen : greeting;
    silentLooks = greeting == null ? silentLooks + 1 : 0;
    if ((stale || silentLooks == SILENT_LOOKS) && !isOfThePanel()) {
      watched = panel.hosts().get(random.nextInt(panel.hosts().size()));
      silentLooks = 0;
    }
    if (!news && !due) {
      return Optional.empty();
    }
    boolean late =
        greeting != null && (greeting.stage() == Stage.IN || greeting.stage() == Stage.OVER);
    return Optional.of(give(late ? lobby.apply(panel.hosts()) : glance, late && news));
  }

  /**
   * News may bring a host to the panel a moment too soon, so it then asks again in a short while.
   */
  private Map<String, Greeting> give(Map<String, Greeting> heard, boolean againSoon) {
    gapNanos = againSoon ? pause.toNanos() : Math.min(2 * gapNanos, periodNanos);
    dueAtNanos = nanoTime.getAsLong() + gapNanos;
    return heard;
  }

  private boolean isOfThePanel() {
    return panel.hosts().contains(host);
  }
}
