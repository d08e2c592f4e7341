package io.ledgerwatch.cli.node;

import io.ledgerwatch.cli.plan.Effect;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One fault of the network. In the file of cuts it is a line of names, which may end with {@code |
 * KIND DELAY}.
 *
 * @param kind the direction of a partition, or {@link Effect#NETWORK} for a delay
 */
public record NetworkFault(Collection<String> nodes, String kind, long delayMillis) {
  /** Every message is held against the nodes, and a cut may have hundreds. */
  public NetworkFault {
    nodes = new LinkedHashSet<>(nodes);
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
      boolean leaves = cut.nodes.contains(from);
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
        + (kind.equals(Effect.BOTH) ? "" : " | " + kind + " " + delayMillis);
  }

  private static NetworkFault ofLine(String line) {
    List<String> words = List.of(line.split(" ", -1));
    int bar = words.indexOf("|");
    return bar < 0
        ? around(words)
        : new NetworkFault(
            words.subList(0, bar), words.get(bar + 1), Long.parseLong(words.get(bar + 2)));
  }
}
