package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.cli.node.Greeting;
import io.ledgerwatch.cli.node.Panel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a waiting host asks the whole panel. A large fleet cannot do that often, so between
 * such rounds each host watches one host of the panel, and has a round as soon as that has news.
 * The panel's own hosts watch the founder, and the founder watches them all.
 */
final class Lookout {
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(100);

  /** With these, a host of the panel gets about 100 questions a second of each kind. */
  private static final Duration PAUSE_FOR_A_HOST = Duration.ofNanos(500_000);

  private static final Duration ROUND_FOR_A_HOST = Duration.ofMillis(10);

  private final Panel panel;
  private final String host;
  private final Function<List<String>, Map<String, Greeting>> lobby;
  private final LongSupplier nanoTime;
  private final Duration pause;
  private final long longestGapNanos;
  private final RandomGenerator random;
  private String watched;
  private @Nullable Greeting seen;
  private long gapNanos;
  private long roundAtNanos;

  /**
   * Begins with a round.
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
    longestGapNanos = Math.max(2 * pause.toNanos(), ROUND_FOR_A_HOST.toNanos() * fleet.size());
    gapNanos = longestGapNanos;
    roundAtNanos = nanoTime.getAsLong();
    int index = fleet.indexOf(host);
    random = new SplittableRandom(index);
    watched = isOfThePanel() ? panel.founder() : panel.hosts().get(index % panel.hosts().size());
  }

  /** The time between two looks. */
  Duration pause() {
    return pause;
  }

  /** Looks once, and gives the panel's greetings if that was a round. */
  Optional<Map<String, Greeting>> look() {
    boolean due = host.equals(panel.founder()) || nanoTime.getAsLong() - roundAtNanos >= 0;
    if (!due && !isNews(lobby.apply(List.of(watched)).get(watched))) {
      return Optional.empty();
    }
    Map<String, Greeting> heard = lobby.apply(panel.hosts());
    // A round that news has called may come a moment too soon, so the next ones follow quickly.
    gapNanos = due ? Math.min(2 * gapNanos, longestGapNanos) : pause.toNanos();
    roundAtNanos = nanoTime.getAsLong() + gapNanos;
    return Optional.of(heard);
  }

  private boolean isNews(@Nullable Greeting greeting) {
    if (greeting == null) {
      if (!isOfThePanel()) {
        // Were it the next in turn, that one would get all of the silent one's watchers.
        watched = panel.hosts().get(random.nextInt(panel.hosts().size()));
      }
      return false;
    }
    boolean changed = !Objects.equals(seen, greeting);
    seen = greeting;
    return changed
        && switch (greeting.stage()) {
          case NEW, WAITS -> false;
          case OFFERS -> isOfThePanel();
          case IN, OVER -> true;
        };
  }

  private boolean isOfThePanel() {
    return panel.hosts().contains(host);
  }
}
