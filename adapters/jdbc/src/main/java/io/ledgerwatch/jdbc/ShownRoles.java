package io.ledgerwatch.jdbc;

import java.util.HashMap;
import java.util.Map;

/**
 * Notices a server that changes its role and changes back with no restart, as in a switchover that
 * is called off. A reader's snapshots lack the commits that have no position, and a writer's have
 * them, so such a server goes back between two equal states. It is not thread-safe.
 */
final class ShownRoles {
  private long asWriter;
  private long asReader;

  /** For each state, how many snapshots there had been in the other role when it was last given. */
  private final Map<State, Long> othersThen = new HashMap<>();

  private record State(String life, boolean writes) {}

  void noteSnapshot(boolean ofAWriter) {
    if (ofAWriter) {
      asWriter++;
    } else {
      asReader++;
    }
  }

  /**
   * Whether a snapshot has had the other role since the server was last in this state. With no
   * life, its states never differ, so any such snapshot counts.
   */
  boolean hidesAChange(String life, boolean writes) {
    long others = writes ? asReader : asWriter;
    Long then = othersThen.put(new State(life, writes), others);
    return then == null ? life.isEmpty() && others > 0 : then != others;
  }
}
