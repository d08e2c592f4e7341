package io.ledgerwatch.cli.node;

import io.ledgerwatch.wire.Gate;
import java.util.List;
import java.util.Set;

/**
 * The partitions in force, as one node sees them. They are in a file, so they also hold for a node
 * that was paused or dead when they began.
 */
public final class NetworkFaults implements Gate {
  private final RunFolder folder;
  private final String self;
  private final Set<String> nodes;
  private String text = "";
  private volatile List<NetworkFault> cuts = List.of();

  /** Callers that are not among the nodes, such as launchers, are never cut off. */
  NetworkFaults(RunFolder folder, String self, Set<String> nodes) {
    this.folder = folder;
    this.self = self;
    this.nodes = nodes;
    refresh();
  }

  /** One thread calls it. */
  void refresh() {
    // It is called many times a second, and most runs have no partition.
    boolean none = folder.cuts().toFile().length() == 0;
    String latest = none ? "" : RunFolder.read(folder.cuts()).orElse("");
    if (!latest.equals(text)) {
      text = latest;
      cuts = NetworkFault.parse(latest);
    }
  }

  @Override
  public boolean allows(String peer) {
    return !(NetworkFault.drops(cuts, self, peer) && nodes.contains(peer));
  }

  @Override
  public boolean hears(String peer) {
    return !(NetworkFault.drops(cuts, peer, self) && nodes.contains(peer));
  }

  @Override
  public long delayMillis(String peer) {
    return cuts.isEmpty() || !nodes.contains(peer) ? 0 : NetworkFault.delayMillis(cuts, self, peer);
  }

  /** Whether this node is cut off from any of these, which need not be nodes of ours. */
  boolean hides(List<String> members) {
    return cuts.stream()
        .anyMatch(
            cut ->
                cut.delayMillis() == 0
                    && cut.nodes().contains(self)
                    && !cut.nodes().containsAll(members));
  }
}
