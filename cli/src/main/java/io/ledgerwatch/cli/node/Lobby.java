package io.ledgerwatch.cli.node;

import io.ledgerwatch.wire.Gate;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.SocketNetwork;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How a host asks the others which run they are in. Until its nodes are up it answers on the port
 * of the first, so a fleet needs no more ports than its nodes have.
 */
public final class Lobby implements AutoCloseable {
  /** A host that has stood still for longer may have outlasted the run that it was entering. */
  private static final Duration PROOF_LASTS = Duration.ofSeconds(5);

  private final Wiring wiring;
  private final String host;
  private final Doors doors;
  private final SocketNetwork caller;
  private final Set<Identity> expected = new HashSet<>();
  private @Nullable SocketNetwork listener;
  private volatile Shown shown = new Shown(Greeting.NEW);

  /** A greeting, and since when by both clocks, as only one counts while a machine is suspended. */
  record Shown(Greeting greeting, long sinceNanos, Instant since) {
    Shown(Greeting greeting) {
      this(greeting, System.nanoTime(), Instant.now());
    }

    Greeting at(long nanos, Instant time) {
      boolean fresh =
          nanos - sinceNanos < PROOF_LASTS.toNanos() && time.isBefore(since.plus(PROOF_LASTS));
      return greeting.stage() != Greeting.Stage.ENTERS || fresh
          ? greeting
          : new Greeting(Greeting.Stage.IN, greeting.identity());
    }
  }

  public Lobby(Wiring wiring, String host) {
    this.wiring = wiring;
    this.host = host;
    doors = new Doors(wiring);
    caller = network("client-lobby", Secret.ofVisitors(wiring));
  }

  public Doors doors() {
    return doors;
  }

  /** The greetings of those of these hosts that answer, less this one. */
  public Map<String, Greeting> ask(List<String> hosts) {
    Map<String, CompletableFuture<Optional<Greeting>>> asked = new HashMap<>();
    hosts.stream()
        .filter(other -> !other.equals(host))
        .forEach(other -> asked.put(other, ask(other)));
    Map<String, Greeting> heard = new HashMap<>();
    asked.forEach((other, answer) -> answer.join().ifPresent(its -> heard.put(other, its)));
    return heard;
  }

  /** Nothing, if the host does not answer. */
  CompletableFuture<Optional<Greeting>> ask(String other) {
    return ask(other, 0);
  }

  /** Gives this answer from now on. */
  public void show(Greeting greeting) {
    shown = new Shown(greeting);
    SocketNetwork open = listener;
    if (open == null) {
      String node = doors.of(host).get(0);
      open = network(node, UUID.randomUUID().toString());
      listener = open;
      Greeting.serve(open, Secret.ofVisitors(wiring), this::answer);
      open.listen(new InetSocketAddress(wiring.bind(), wiring.address(node).port()));
    }
    // The run's first nodes call a moment before this host learns of them. They are no strangers.
    Identity run = greeting.identity();
    if (run != null && expected.add(run)) {
      Greeting.serve(open, Secret.inFleet(wiring, run.run()), this::answer);
    }
  }

  /** The node on whose port this host answers, if it does. */
  public Optional<String> borrowsFrom() {
    return Optional.ofNullable(listener).map(SocketNetwork::self);
  }

  @Override
  public void close() {
    if (listener != null) {
      listener.close();
    }
    caller.close();
  }

  private CompletableFuture<Greeting> answer() {
    return CompletableFuture.completedFuture(shown.at(System.nanoTime(), Instant.now()));
  }

  private CompletableFuture<Optional<Greeting>> ask(String other, int door) {
    if (door == doors.of(other).size()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return caller
        .call(doors.of(other).get(door), Greeting.ASK, new Out(), Doors.TO_ANSWER)
        .thenApply(reply -> Optional.of(reply.json(Greeting.class)))
        .exceptionallyCompose(silent -> ask(other, door + 1));
  }

  private SocketNetwork network(String self, String secret) {
    return new SocketNetwork(
        new SocketNetwork.Settings(self, wiring::resolve, secret, true, wiring.tls(), 1),
        Gate.OPEN);
  }
}
