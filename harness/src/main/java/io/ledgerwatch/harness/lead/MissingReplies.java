package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.harness.Patience;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Tails;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.log.LedgerKeeper;
import io.ledgerwatch.harness.log.LedgerKeeper.LogStatus;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The rule for replies that cannot be had. A sealed stream is excused if the store cannot have lost
 * its tail while the stream's last transfers were open. Otherwise an acknowledged commit may hide
 * behind each settlement as aborted, and so it does if the worker is known to have held one.
 */
final class MissingReplies {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** A copy's state may take a call to each of its shards, so a wide store is asked less often. */
  private static final int PARTITIONS_FOR_A_PERIOD = 12;

  private final Loop loop;
  private final Function<String, CompletableFuture<CopyState>> states;
  private final Patience patience = new Patience();
  private final List<String> members;
  private final LedgerKeeper ledger;
  private final FactKeeper keeper;
  private final Consumer<Consumer<Heartbeat>> afterNext;

  /** For each stream that is not excused, a heartbeat that came before all its open transfers. */
  private Map<Long, Long> openAfter = Map.of();

  /** The progress before the last whole status. A transfer that was open then came after it. */
  private long verified;

  /** The streams that a reading has failed to excuse. */
  private List<Long> refused = List.of();

  /** {@code afterNext} is {@link Heartbeats#afterNext}. */
  MissingReplies(
      Loop loop,
      Function<String, CompletableFuture<CopyState>> states,
      List<String> members,
      int partitions,
      LedgerKeeper ledger,
      FactKeeper keeper,
      Consumer<Consumer<Heartbeat>> afterNext) {
    this.loop = loop;
    this.states = states;
    this.members = members;
    this.ledger = ledger;
    this.keeper = keeper;
    this.afterNext = afterNext;
    read();
    loop.every(PERIOD.multipliedBy(1 + partitions / PARTITIONS_FOR_A_PERIOD), this::read);
  }

  /** Takes a status, and the progress of the time when it was asked for. */
  void take(LogStatus status, long verifiedBefore) {
    Map<Long, Long> unexcused = new HashMap<>();
    for (long stream : unvouched(status)) {
      unexcused.put(stream, openAfter.getOrDefault(stream, verified));
    }
    openAfter = unexcused;
    verified = status.whole() ? verifiedBefore : verified;
  }

  /** Whether a stream is at risk that no reading to come can excuse. */
  boolean areLost(LogStatus status) {
    return atRisk(status, keeper.facts()).stream()
        .anyMatch(stream -> refused.contains(stream) || !openAfter.containsKey(stream));
  }

  /** The streams that may have had more records or replies than the log knows of. */
  static List<Long> unvouched(LogStatus status) {
    return status.unheard().stream().filter(one -> !one.excused()).map(Closure::stream).toList();
  }

  /** The streams in which a missing reply bars a pass. */
  static List<Long> atRisk(LogStatus status, Facts facts) {
    List<TransferId> held = facts.part(Witnesses.NONE).outlived();
    return status.unheard().stream()
        .filter(
            closure ->
                closure.unheard().stream()
                    .anyMatch(
                        settled ->
                            held.contains(TransferId.of(settled))
                                || (!closure.excused() && settled.outcome() == Outcome.ABORTED)))
        .map(Closure::stream)
        .toList();
  }

  static Reason reason(List<Long> streams, Facts facts) {
    String text =
        "What the store told the workers of %d streams, such as %s, is in neither the log nor a disk within reach, and %s."
            .formatted(
                streams.size(),
                Streams.name(streams.get(0)),
                facts.part(Tails.NONE).tokens().containsValue("")
                    ? "the adapter cannot tell whether the store lost its latest commits then: give it Store.state, with a tail token"
                    : "at that time the log had no quorum, or the store may have lost its latest commits");
    return new Reason(ReasonCode.REPLIES_LOST, text);
  }

  private void read() {
    Map<Long, Long> asked = openAfter;
    loop.when(
        patience.some(loop, LIMIT, members, states),
        (answers, never) -> {
          if (answers.size() == members.size()) {
            Map<String, String> tokens = new TreeMap<>();
            answers.forEach((member, state) -> tokens.put(member, state.tail()));
            decide(asked, tokens);
          }
        });
  }

  private void decide(Map<Long, Long> asked, Map<String, String> tokens) {
    Tails known = keeper.facts().part(Tails.NONE);
    refused =
        asked.entrySet().stream()
            .filter(one -> !known.held(one.getValue(), tokens))
            .map(Map.Entry::getKey)
            .toList();
    ledger.excuse(asked.keySet().stream().filter(one -> !refused.contains(one)).toList());
    if (!known.tokens().equals(tokens)) {
      afterNext.accept(
          beat -> {
            if (!keeper.facts().part(Tails.NONE).tokens().equals(tokens)) {
              keeper.learn(Facts.of(new Tails(tokens, beat)));
            }
          });
    }
  }
}
