package io.ledgerwatch.refstore;

import io.ledgerwatch.refstore.commit.CommitNode;
import io.ledgerwatch.refstore.gateway.GatewayNode;
import io.ledgerwatch.refstore.storage.StorageNode;
import io.ledgerwatch.wire.Network;
import java.nio.file.Path;

/** Starts any node of the reference store. */
public final class RefStoreNode {
  private RefStoreNode() {}

  /** Starts the node that {@code network.self()} names, and returns at once. */
  public static AutoCloseable start(
      RefStoreLayout layout, Network network, Path dataDir, Path plantedFile) {
    if (layout.allCommitNodes().contains(network.self())) {
      return new CommitNode(layout, network, dataDir, plantedFile);
    }
    if (layout.gatewayNodes().contains(network.self())) {
      return new GatewayNode(layout, network, new RefStore(layout, network, false));
    }
    if (layout.storageNodes().contains(network.self())) {
      return StorageNode.start(layout, network, dataDir, plantedFile);
    }
    throw new IllegalArgumentException("the reference store has no node " + network.self());
  }
}
