package io.ledgerwatch.cli.fault;

import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.cli.plan.Servers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the host behind an endpoint whose address is no host's own, as with a tunnel or a published
 * port. It holds some silent connections to the endpoint, and that host sees them come and go.
 */
record TunnelTrial(Hosts hosts, Servers servers) {
  private static final int CONNECTIONS = 8;

  /** The kernel's list can skip a connection while others come and go. */
  private static final int ENOUGH_SEEN = 6;

  private static final int CONNECT_MILLIS = 2000;
  private static final String CALLER = "caller ";

  /**
   * The other member whose prefix leads to this one. Other clients come and go too, and a server
   * may hang up early, so it takes the same sight twice.
   */
  Optional<Servers.Server> takenFor(Servers.Server member) {
    if (sees(member, member)) {
      return Optional.empty();
    }
    return servers.all().stream()
        .filter(other -> !other.equals(member))
        .filter(other -> sees(other, member) && !sees(member, member) && sees(other, member))
        .findFirst();
  }

  /** False also if the endpoint or the host does not answer. */
  private boolean sees(Servers.Server host, Servers.Server called) {
    try {
      Set<String> before = callers(host);
      Set<String> seen = callersWhileCalling(host, called);
      seen.removeAll(before);
      seen.removeAll(callers(host));
      return seen.size() >= ENOUGH_SEEN;
    } catch (IOException | IllegalArgumentException unreached) {
      return false;
    }
  }

  private Set<String> callersWhileCalling(Servers.Server host, Servers.Server called)
      throws IOException {
    Endpoint endpoint = Endpoint.parse(List.of(called.endpoint())).get(0);
    List<Socket> calls = new ArrayList<>();
    try {
      while (calls.size() < CONNECTIONS) {
        Socket call = new Socket();
        calls.add(call);
        call.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), CONNECT_MILLIS);
      }
      return callers(host);
    } finally {
      for (Socket call : calls) {
        call.close();
      }
    }
  }

  private Set<String> callers(Servers.Server host) throws IOException {
    Set<String> callers = new HashSet<>(hosts.ask("callers", servers, host));
    callers.removeIf(line -> !line.startsWith(CALLER));
    return callers;
  }
}
