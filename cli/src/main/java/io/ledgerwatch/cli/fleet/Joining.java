package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.cli.node.Greeting;
import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.Lobby;
import io.ledgerwatch.cli.node.Panel;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.RunMark;
import io.ledgerwatch.cli.node.RunMark.Word;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One host's wait for the run that it may start its nodes in. */
public final class Joining {
  public static final String OVER_ALREADY =
      "The other hosts tell of a run that ended without this one. Start again once they have"
          + " exited.";

  /**
   * The prefix of a real store.
   *
   * @param claim empties and holds it, or throws a {@link UsageException}
   * @param marked is given the mark before any other host can begin, and may throw the same
   */
  public record Prefix(RunMark mark, Runnable claim, Consumer<String> marked) {}

  private final Plan plan;
  private final RunFolder folder;
  private final String host;
  private final Optional<Prefix> prefix;
  private Optional<Identity> claimedHere = Optional.empty();

  public Joining(Plan plan, RunFolder folder, String host, Optional<Prefix> prefix) {
    this.plan = plan;
    this.folder = folder;
    this.host = host;
    this.prefix = prefix;
  }

  /**
   * Gives the run, or nothing if the other hosts cannot be reached in time.
   *
   * @param pause waits before they are asked again, and says whether to go on
   * @throws UsageException if this host must take no part
   */
  public Optional<Identity> await(Duration limit, BooleanSupplier pause) throws IOException {
    Wiring wiring = Wiring.read(folder);
    Optional<Identity> kept = Identity.read(folder);
    Arrival arrival = Arrival.of(folder, Objects.requireNonNull(plan.fleet()), host);
    Duration left = kept.isPresent() ? limit : arrival.timeLeft(limit, Instant.now());
    long deadline = System.nanoTime() + left.toNanos();
    try (Lobby lobby = new Lobby(wiring, host)) {
      Panel panel = Panel.of(founder(wiring), lobby.hostsWithNodes());
      Entrance entrance =
          new Entrance(panel, host, Identity.digest(plan), kept, this::askStore, this::found);
      do {
        Map<String, Greeting> heard = lobby.ask(panel.hosts());
        if (kept.isEmpty()) {
          arrival.requireLatest();
        }
        Optional<Identity> run = entrance.hear(heard);
        if (run.isPresent()) {
          return run;
        }
        if (System.nanoTime() - deadline >= 0) {
          if (kept.isPresent() && haveMovedOn(panel, lobby, heard, kept.get())) {
            throw new UsageException(Entrance.ENDED);
          }
          break;
        }
        if (panel.hosts().contains(host)) {
          lobby.show(entrance.greeting());
        }
      } while (pause.getAsBoolean());
      return Optional.empty();
    }
  }

  /** Whether the founder's fellow hosts tell of a run that is going on. */
  public static boolean isUnderWay(Wiring wiring, String founder) {
    try (Lobby lobby = new Lobby(wiring, founder)) {
      Panel panel = Panel.of(founder, lobby.hostsWithNodes());
      return panel.live(lobby.ask(panel.hosts())).isPresent();
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw new UsageException("fleet: " + e.getMessage(), e);
    }
  }

  /** Whether a quorum is in reach and not in this run. Otherwise this host may be cut off. */
  private boolean haveMovedOn(Panel panel, Lobby lobby, Map<String, Greeting> heard, Identity run) {
    List<String> holders = panel.holders(heard, run);
    return panel.isQuorum(
        panel.hosts().stream()
            .filter(other -> !other.equals(host) && !holders.contains(other))
            .filter(other -> heard.containsKey(other) || lobby.isIdle(other))
            .toList());
  }

  /** No run opens without the claim of a real store, or without every copy of a hosted one. */
  private String founder(Wiring wiring) {
    return prefix.isPresent()
        ? Objects.requireNonNull(plan.fleet()).hosts().get(0)
        : wiring.address(Topology.of(plan).names(Node.Role.STORAGE).get(0)).host();
  }

  private Word askStore(Identity run) {
    return prefix.map(real -> real.mark().says(run).join()).orElse(Word.NO_PREFIX);
  }

  private Optional<Identity> found() {
    if (prefix.isEmpty()) {
      return Optional.of(Identity.draw(plan));
    }
    if (claimedHere.isEmpty()) {
      // A launcher that was killed while it waited for the others has left its claim.
      Optional<Identity> earlier =
          RunFolder.read(folder.claimed())
              .map(run -> new Identity(run, Identity.digest(plan)))
              .filter(run -> askStore(run) == Word.HOLDS);
      if (earlier.isPresent()) {
        return earlier;
      }
      prefix.get().claim().run();
      claimedHere = Optional.of(Identity.draw(plan));
      try {
        RunFolder.replaceDurably(folder.claimed(), claimedHere.get().run());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    Optional<Identity> marked = claimedHere.filter(run -> prefix.get().mark().put(run.run()));
    marked.map(Identity::run).ifPresent(prefix.get().marked());
    return marked;
  }
}
