package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Via;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps on the members' hosts that belong to no fault. */
public final class Hosts {
  private static final Logger LOG = LoggerFactory.getLogger(Hosts.class);

  /** Enough for a line on each caller of a busy member. */
  private static final int MOST_BYTES = 1 << 20;

  private static final String ADDRESS = "address ";

  /** It may have to wait for a lease to run out. */
  private static final String SWEEP = "sweep";

  private final Via via;

  /** By endpoint, the addresses of its host. */
  private final Map<String, List<String>> addresses = new ConcurrentHashMap<>();

  Hosts(Via via) {
    this.via = via;
  }

  /**
   * Has each host end what a dead run has left there, and tells whether all were seen to be free of
   * it. No note on this machine tells of a run on another.
   */
  public static boolean sweep(Plan.Store store, Consumer<String> say) {
    Servers servers = Servers.of(store.settings());
    List<String> doubts =
        store.via().map(Hosts::new).stream()
            .flatMap(hosts -> onEach(servers.all(), one -> hosts.sweep(servers, one)).stream())
            .flatMap(Optional::stream)
            .toList();
    doubts.forEach(say);
    return doubts.isEmpty();
  }

  private Optional<String> sweep(Servers servers, Servers.Server server) {
    try {
      var unused = ask(SWEEP, servers, server);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "A fault may still be in force on %s: store.commands.via %s."
              .formatted(server.node().name(), e.getMessage()));
    }
  }

  /**
   * Runs a step, and gives what it printed.
   *
   * @throws IOException that quotes none of that, since a prefix may fetch a secret and repeat it
   */
  List<String> ask(String step, Servers servers, Servers.Server server) throws IOException {
    String others = String.join(" ", servers.othersThan(server));
    Shell.Output output =
        Shell.output(
            via.script(step),
            server.arguments(),
            Map.of(StoreCommands.PEERS, others),
            step.equals(SWEEP) ? Effect.TIMEOUT.plus(Via.LEASE) : Effect.TIMEOUT,
            MOST_BYTES);
    if (output.failure().isEmpty()) {
      return output.lines();
    }
    if (output.lines().isEmpty()) {
      throw new IOException(output.failure().get());
    }
    // Only its owner can read a temporary file.
    Path log = Files.write(Files.createTempFile("ledgerwatch-via-", ".log"), output.lines());
    throw new IOException(output.failure().get() + "; see " + log);
  }

  /** Every address of these endpoints' hosts, as members may talk over a network of their own. */
  List<String> addressesOf(List<String> endpoints, Servers servers) {
    List<Servers.Server> asked =
        servers.all().stream().filter(server -> endpoints.contains(server.endpoint())).toList();
    return onEach(asked, server -> addressesOf(server, servers)).stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<String> addressesOf(Servers.Server server, Servers servers) {
    try {
      if (!addresses.containsKey(server.endpoint())) {
        addresses.put(
            server.endpoint(),
            ask("addresses", servers, server).stream()
                .filter(line -> line.matches(ADDRESS + "[0-9a-f.:]+"))
                .map(line -> line.substring(ADDRESS.length()))
                .toList());
      }
    } catch (IOException e) {
      LOG.warn("The host of {} did not tell its addresses", server.node().name(), e);
    }
    return addresses.getOrDefault(server.endpoint(), List.of());
  }

  /** All hosts are asked at once, as a prefix may be slow. */
  private static <T> List<T> onEach(
      List<Servers.Server> servers, Function<Servers.Server, T> question) {
    List<CompletableFuture<T>> answers =
        servers.stream()
            .map(
                server ->
                    CompletableFuture.supplyAsync(
                        () -> question.apply(server),
                        work -> Threads.daemons("host").newThread(work).start()))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }
}
