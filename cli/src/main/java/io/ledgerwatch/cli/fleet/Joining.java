package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.cli.node.Doors;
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
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One host's wait for the run that it may start its nodes in. */
public final class Joining implements AutoCloseable {
  public static final String OVER_ALREADY =
      "The other hosts tell of a run that ended without this one. Start again once they have"
          + " exited.";

  /**
   * The prefix of a real store.
   *
   * @param claim empties and holds it, or throws a {@link UsageException}
   * @param marked is given the mark before any other host can begin, and may throw the same
   */
  public record Prefix(RunMark mark, Runnable claim, Consumer<String> marked) {
    Word says(Identity run) {
      return mark.says(run).join();
    }
  }

  private final Plan plan;
  private final RunFolder folder;
  private final String host;
  private final Wiring wiring;
  private final Lobby lobby;
  private Optional<Identity> claimedHere = Optional.empty();

  public Joining(Plan plan, RunFolder folder, String host) throws IOException {
    this.plan = plan;
    this.folder = folder;
    this.host = host;
    wiring = Wiring.read(folder);
    lobby = new Lobby(wiring, host);
  }

  /**
   * Binds the folder to the run, or says that the other hosts cannot be reached in time. Until this
   * is closed, a host that has answered the others then tells them that the run has begun.
   *
   * @param pause waits so long before they are asked again, and says whether to go on
   * @throws UsageException if this host must take no part
   */
  public boolean await(Optional<Prefix> prefix, Duration limit, Predicate<Duration> pause)
      throws IOException {
    Plan.Fleet fleet = Objects.requireNonNull(plan.fleet());
    Optional<Identity> kept = Identity.read(folder);
    Arrival arrival = Arrival.of(folder, fleet, host);
    Duration left = kept.isPresent() ? limit : arrival.timeLeft(limit, Instant.now());
    long deadline = System.nanoTime() + left.toNanos();
    Panel panel = Panel.of(founder(prefix), lobby.doors().hostsWithNodes());
    Entrance entrance =
        new Entrance(
            panel,
            host,
            Identity.digest(plan),
            kept,
            run -> prefix.map(real -> real.says(run)).orElse(Word.NO_PREFIX),
            () -> prefix.isPresent() ? found(prefix.get()) : Optional.of(Identity.draw(plan)));
    Lookout lookout = new Lookout(panel, host, fleet.hosts(), lobby::ask, System::nanoTime);
    do {
      Optional<Map<String, Greeting>> heard = lookout.look();
      if (kept.isEmpty()) {
        arrival.requireLatest();
      }
      Optional<Identity> run = heard.flatMap(entrance::hear);
      if (run.isPresent()) {
        run.get().write(folder);
        if (borrowsFrom().isPresent()) {
          lobby.show(new Greeting(Greeting.Stage.ENTERS, run.get()));
        }
        return true;
      }
      if (System.nanoTime() - deadline >= 0) {
        if (kept.isPresent() && haveMovedOn(panel, kept.get())) {
          throw new UsageException(Entrance.ENDED);
        }
        break;
      }
      if (panel.hosts().contains(host)) {
        lobby.show(entrance.greeting());
      }
    } while (pause.test(lookout.pause()));
    return false;
  }

  /** The node on whose port this host answers, if it does. */
  public Optional<String> borrowsFrom() {
    return lobby.borrowsFrom();
  }

  @Override
  public void close() {
    lobby.close();
  }

  /** Whether the founder's fellow hosts tell of a run that is going on. */
  public static boolean isUnderWay(Wiring wiring, String founder) {
    try (Lobby lobby = new Lobby(wiring, founder)) {
      Panel panel = Panel.of(founder, lobby.doors().hostsWithNodes());
      return panel.live(lobby.ask(panel.hosts())).isPresent();
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw new UsageException("fleet: " + e.getMessage(), e);
    }
  }

  /** Whether a quorum is in reach and not in this run. Otherwise this host may be cut off. */
  private boolean haveMovedOn(Panel panel, Identity run) {
    Map<String, Greeting> heard = lobby.ask(panel.hosts());
    List<String> holders = panel.holders(heard, run);
    return panel.isQuorum(
        panel.hosts().stream()
            .filter(other -> !other.equals(host) && !holders.contains(other))
            .filter(
                other -> heard.containsKey(other) || lobby.doors().knock(other) == Doors.Sign.IDLE)
            .toList());
  }

  /** No run opens without the claim of a real store, or without every copy of a hosted one. */
  private String founder(Optional<Prefix> prefix) {
    return prefix.isPresent()
        ? Objects.requireNonNull(plan.fleet()).hosts().get(0)
        : wiring.address(Topology.of(plan).names(Node.Role.STORAGE).get(0)).host();
  }

  private Optional<Identity> found(Prefix prefix) {
    if (claimedHere.isEmpty()) {
      // A launcher that was killed while it waited for the others has left its claim.
      Optional<Identity> earlier =
          RunFolder.read(folder.claimed())
              .map(run -> new Identity(run, Identity.digest(plan)))
              .filter(run -> prefix.says(run) == Word.HOLDS);
      if (earlier.isPresent()) {
        return earlier;
      }
      prefix.claim().run();
      claimedHere = Optional.of(Identity.draw(plan));
      try {
        RunFolder.replaceDurably(folder.claimed(), claimedHere.get().run());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    Optional<Identity> marked = claimedHere.filter(run -> prefix.mark().put(run.run()));
    marked.map(Identity::run).ifPresent(prefix.marked());
    return marked;
  }
}
