package io.ledgerwatch.cli.fault;

import java.util.List;
import java.util.Optional;

/** What faults need to know of the store, and to ask of it. Its methods may block. */
public interface StoreControl {
  /** The name of the node that takes writes now, if one does. */
  Optional<String> leader();

  /**
   * The same within one of a sharded store's {@link io.ledgerwatch.cli.plan.Servers#setOf sets},
   * unless that is empty.
   */
  default Optional<String> leader(String set) {
    return leader();
  }

  /**
   * Which server takes the writes at the leading member's address, if that can be told. A managed
   * service keeps the address, and moves it to another server.
   */
  default Optional<String> serverBehind(String leader) {
    return Optional.empty();
  }

  /** Those that have a leader each. */
  default List<String> sets() {
    return List.of("");
  }

  /** See {@link io.ledgerwatch.api.Sharding#moveChunk}. */
  default String moveChunk(long seed) {
    throw new UnsupportedOperationException("this store has no chunks");
  }

  /** Makes a node other than this one take the writes, and returns once it does. */
  void failover(String leader);

  /** One of the members that does not answer, if there is one. */
  default Optional<String> silent(List<String> members) {
    return Optional.empty();
  }

  /** See {@link io.ledgerwatch.api.StoreAdapter#ailment}. */
  default Optional<String> ailment() {
    return Optional.empty();
  }
}
