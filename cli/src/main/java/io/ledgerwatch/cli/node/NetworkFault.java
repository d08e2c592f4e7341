package io.ledgerwatch.cli.node;

import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Topology;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One fault of the network. In the file of cuts it is a line of names, which may end with {@code |
 * KIND DELAY PEERS}.
 *
 * @param kind the direction of a partition, or {@link Effect#NETWORK} for a delay
 * @param peers if there are any, each of the nodes is cut off from these alone
 */
public record NetworkFault(
    Collection<String> nodes, String kind, long delayMillis, Collection<String> peers) {
  /** Stands for a server of a throwaway cluster that is no node, such as its manager. */
  public static final String MANAGER = "manager";

  private static final long FLAP_MILLIS = 1000;

  /** Every message is held against the nodes, and a cut may have hundreds. */
  public NetworkFault {
    nodes = new LinkedHashSet<>(nodes);
    peers = new LinkedHashSet<>(peers);
  }

  public NetworkFault(Collection<String> nodes, String kind, long delayMillis) {
    this(nodes, kind, delayMillis, List.of());
  }

  /** What an effect on the network does to these nodes. */
  public static Stream<NetworkFault> of(Effect effect, List<String> nodes, Topology topology) {
    if (effect.action() != Action.ISOLATE) {
      return Stream.of(new NetworkFault(nodes, effect.variant(), effect.amount().toMillis()));
    }
    if (effect.isPartial()) {
      return topology.nodes().stream()
          .filter(node -> nodes.contains(node.name()))
          .map(
              node ->
                  new NetworkFault(
                      List.of(node.name()),
                      effect.verb(),
                      0,
                      effect.cutsOff(node, topology.groupOf(node)).stream()
                          .map(Node::name)
                          .toList()));
    }
    String kind = effect.variant().equals(Effect.FLAPPING) ? Effect.FLAPPING : effect.verb();
    Stream<String> members = topology.nodes().stream().filter(Node::inCluster).map(Node::name);
    return Stream.of(
        new NetworkFault(nodes, kind, 0, Stream.concat(members, Stream.of(MANAGER)).toList()));
  }

  /** A partition that drops traffic both ways. */
  public static NetworkFault around(List<String> nodes) {
    return new NetworkFault(nodes, Effect.BOTH, 0);
  }

  public static String format(Collection<NetworkFault> cuts) {
    return cuts.stream().map(cut -> cut.line() + "\n").collect(Collectors.joining());
  }

  public static List<NetworkFault> parse(String text) {
    return text.lines().map(NetworkFault::ofLine).toList();
  }

  /** Whether one of these cuts drops what one node sends to another. */
  public static boolean drops(List<NetworkFault> cuts, String from, String to) {
    for (NetworkFault cut : cuts) {
      // Every process reads the same clock, so all have a link that flaps up at the same time.
      if (cut.kind.equals(Effect.FLAPPING) && System.currentTimeMillis() / FLAP_MILLIS % 2 == 1) {
        continue;
      }
      boolean leaves = cut.nodes.contains(from);
      if (!from.equals(to)
          && ((leaves && cut.peers.contains(to))
              || (cut.nodes.contains(to) && cut.peers.contains(from)))) {
        return true;
      }
      if (leaves != cut.nodes.contains(to)
          && (cut.kind.equals(Effect.BOTH)
              || cut.kind.equals(leaves ? Effect.OUTBOUND : Effect.INBOUND))) {
        return true;
      }
    }
    return false;
  }

  /** How long these cuts hold back each message between two nodes, either way. */
  public static long delayMillis(List<NetworkFault> cuts, String one, String other) {
    long longest = 0;
    for (NetworkFault cut : cuts) {
      if (cut.nodes.contains(one) || cut.nodes.contains(other)) {
        longest = Math.max(longest, cut.delayMillis);
      }
    }
    return longest;
  }

  private String line() {
    return String.join(" ", nodes)
        + (kind.equals(Effect.BOTH) ? "" : " | " + kind + " " + delayMillis)
        + peers.stream().map(peer -> " " + peer).collect(Collectors.joining());
  }

  private static NetworkFault ofLine(String line) {
    List<String> words = List.of(line.split(" ", -1));
    int bar = words.indexOf("|");
    return bar < 0
        ? around(words)
        : new NetworkFault(
            words.subList(0, bar),
            words.get(bar + 1),
            Long.parseLong(words.get(bar + 2)),
            words.subList(bar + 3, words.size()));
  }
}
