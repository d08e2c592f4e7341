package io.ledgerwatch.wire;

/** Decides which peers this node's traffic can reach now. The rest is dropped without a word. */
public interface Gate {
  Gate OPEN = peer -> true;

  /** Whether what this node sends reaches a peer. */
  boolean allows(String peer);

  /** Whether what a peer sends reaches this node. */
  default boolean hears(String peer) {
    return allows(peer);
  }

  /** How long each message from a peer is held back. */
  default long delayMillis(String peer) {
    return 0;
  }
}
