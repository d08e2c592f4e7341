package io.ledgerwatch.cli.plan;

import io.ledgerwatch.cli.plan.Node.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which nodes each host of a fleet runs. Every host works it out for itself and gets the same.
 *
 * <p>With six hosts or more, the harness takes the first hosts and the store the last, so that a
 * fault of a machine hits one side. On each side the heaviest node goes first, to the host with the
 * fewest of its group and then the least load.
 *
 * @param byHost in the plan's order; a host may have no node
 */
public record Placement(Map<String, List<Node>> byHost, int basePort) {
  private static final int GROUP = 3;

  public static Placement of(Topology topology, Plan.Fleet fleet) {
    List<Host> hosts = fleet.hosts().stream().map(Host::new).toList();
    List<Node> all = topology.without(Role.MEMBER).nodes();
    List<Node> harness = all.stream().filter(node -> node.role().harness()).toList();
    List<Node> store = all.stream().filter(node -> !node.role().harness()).toList();
    if (hosts.size() < 2 * GROUP) {
      place(all, hosts);
    } else {
      int split = hosts.size() - storeHosts(hosts.size(), harness, store);
      place(harness, hosts.subList(0, split));
      place(store, hosts.subList(split, hosts.size()));
    }
    Map<String, List<Node>> byHost = new LinkedHashMap<>();
    hosts.forEach(host -> byHost.put(host.name, List.copyOf(host.nodes)));
    return new Placement(byHost, fleet.basePort());
  }

  /** Where each node listens. The ports of a host go up from the base port. */
  public Map<String, Address> addresses() {
    Map<String, Address> addresses = new LinkedHashMap<>();
    byHost.forEach(
        (host, nodes) -> {
          for (int i = 0; i < nodes.size(); i++) {
            addresses.put(nodes.get(i).name(), new Address(host, basePort + i));
          }
        });
    return addresses;
  }

  /** The store's share of the hosts by weight, but no host idle while another has two nodes. */
  private static int storeHosts(int hosts, List<Node> harness, List<Node> store) {
    int storeWeight = store.stream().mapToInt(Placement::weight).sum();
    int harnessWeight = harness.stream().mapToInt(Placement::weight).sum();
    int byWeight = Math.round((float) hosts * storeWeight / (storeWeight + harnessWeight));
    int wanted = Math.min(Math.max(byWeight, GROUP), hosts - GROUP);
    return Math.min(store.size(), Math.max(wanted, hosts - harness.size()));
  }

  private static void place(List<Node> nodes, List<Host> hosts) {
    Comparator<Node> heaviestFirst = Comparator.comparingInt(node -> -weight(node));
    for (Node node : nodes.stream().sorted(heaviestFirst).toList()) {
      Host best = hosts.get(0);
      int fewest = Integer.MAX_VALUE;
      for (Host host : hosts) {
        int mates = host.mates(node);
        if (mates < fewest || (mates == fewest && host.load < best.load)) {
          best = host;
          fewest = mates;
        }
      }
      best.nodes.add(node);
      best.load += weight(node);
    }
  }

  /** Roughly how much of a core a node takes, against the others. */
  private static int weight(Node node) {
    return switch (node.role()) {
      case COMMIT -> 6;
      case AUDITOR, LOG, WORKER, GATEWAY -> 4;
      case STORAGE, FOLLOWER, READER, MEMBER -> 3;
    };
  }

  private static final class Host {
    final String name;
    final List<Node> nodes = new ArrayList<>();
    int load;

    Host(String name) {
      this.name = name;
    }

    int mates(Node node) {
      int mates = 0;
      for (int i = 0; i < nodes.size(); i++) {
        mates += nodes.get(i).group().equals(node.group()) ? 1 : 0;
      }
      return mates;
    }
  }
}
