package io.ledgerwatch.harness.auditor;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets one exchange of facts at a time be under way with each peer. The calls in between carry
 * none, and only show that both sides live. So a peer that is slow is sent no more for being slow.
 */
final class OpenExchanges {
  private final Map<String, Long> turns = new HashMap<>();

  /** Whether this call may exchange facts. Turns grow from call to call. */
  boolean begin(String peer, long turn) {
    return turns.putIfAbsent(peer, turn) == null;
  }

  /** Calls are answered in order, so after a later one's answer an earlier one is lost. */
  void end(String peer, long turn, boolean answered) {
    turns.computeIfPresent(
        peer, (same, open) -> open == turn || (answered && open < turn) ? null : open);
  }
}
