package io.ledgerwatch.refstore;

import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.SocketNetwork;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** The loopback networks of the nodes of one test. */
public final class Sockets implements AutoCloseable {
  private final String secret = UUID.randomUUID().toString();
  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<String, SocketNetwork> networks = new ConcurrentHashMap<>();
  private final Map<String, Integer> ports = new ConcurrentHashMap<>();
  private final Set<String> cutOff = ConcurrentHashMap.newKeySet();

  /** A listening network under this name. After {@link #unplug} it gets a new port. */
  public Network network(String name) {
    return networks.computeIfAbsent(
        name,
        self -> {
          SocketNetwork network =
              new SocketNetwork(
                  new SocketNetwork.Settings(self, addresses::get, secret, false, null, 1),
                  peer -> cutOff.contains(self) == cutOff.contains(peer));
          addresses.put(
              self,
              network.listen(
                  new InetSocketAddress(
                      InetAddress.getLoopbackAddress(), ports.getOrDefault(self, 0))));
          return network;
        });
  }

  public void unplug(String name) {
    networks.remove(name).close();
  }

  /** Ends a node's connections and listens on its old port again, as a restarted process does. */
  public void replug(String name) {
    unplug(name);
    ports.put(name, addresses.get(name).getPort());
    network(name);
  }

  /** The nodes on the far side of a partition. */
  public Set<String> cutOff() {
    return cutOff;
  }

  @Override
  public void close() {
    networks.values().forEach(SocketNetwork::close);
  }
}
