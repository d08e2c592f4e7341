package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.Patience;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.Tails;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.IntentLogKeeper.LogStatus;
import io.ledgerwatch.harness.log.format.Unheard;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private final int logNodes;
  private final IntentLogKeeper ledger;
  private final FactKeeper keeper;
  private final Consumer<Consumer<Heartbeat>> afterNext;

  /** For each stint that is not excused, a heartbeat that came before all its open transfers. */
  private Map<Long, Long> openAfter = Map.of();

  /** The progress before the last whole status. A transfer that was open then came after it. */
  private long verified;

  /** The stints that a reading has failed to excuse. */
  private List<Long> refused = List.of();

  /** The tokens of the last reading, and when this leader first read them. */
  private Map<String, String> latest = Map.of();

  private long latestSince;

  /** How many intents each stream had after that, if known. Later ones were sent later. */
  private @Nullable Map<Long, Long> endsSince;

  /** The stints that are not excused, and whose open transfers were all sent later. */
  private List<Long> sentSince = List.of();

  /** {@code afterNext} is {@link Heartbeats#afterNext}. */
  MissingReplies(
      Loop loop,
      Function<String, CompletableFuture<CopyState>> states,
      List<String> members,
      int partitions,
      int logNodes,
      IntentLogKeeper ledger,
      FactKeeper keeper,
      Consumer<Consumer<Heartbeat>> afterNext) {
    this.loop = loop;
    this.states = states;
    this.members = members;
    this.logNodes = logNodes;
    this.ledger = ledger;
    this.keeper = keeper;
    this.afterNext = afterNext;
    read();
    loop.every(PERIOD.multipliedBy(1 + partitions / PARTITIONS_FOR_A_PERIOD), this::read);
  }

  /** Takes a status, with the time when it was asked for and the progress then. */
  void take(LogStatus status, long askedAt, long verifiedBefore) {
    // One node may run on an old disk, so only all of them surely know every intent.
    if (endsSince == null
        && askedAt - latestSince > 0
        && status.whole()
        && status.answered().size() == logNodes) {
      endsSince = status.ends();
    }
    Map<Long, Long> ends = endsSince;
    sentSince =
        status.unheard().stream()
            .filter(closure -> ends != null && isBeyond(closure, ends))
            .map(Unheard::stint)
            .toList();
    Map<Long, Long> unexcused = new HashMap<>();
    for (Unheard closure : status.unheard()) {
      if (!closure.excused()) {
        unexcused.put(closure.stint(), openAfter.getOrDefault(closure.stint(), verified));
      }
    }
    openAfter = unexcused;
    verified = status.whole() ? verifiedBefore : verified;
  }

  private static boolean isBeyond(Unheard closure, Map<Long, Long> ends) {
    long end = ends.getOrDefault(closure.stream(), 0L);
    return closure.first().filter(first -> first.sequence() >= end).isPresent();
  }

  /** Whether a stream is at risk that no reading to come can excuse. */
  boolean areLost(LogStatus status) {
    return risky(status, keeper.facts())
        .map(Unheard::stint)
        .anyMatch(stint -> refused.contains(stint) || !openAfter.containsKey(stint));
  }

  /**
   * The streams that may have had more records or replies than the log knows of, if the store has
   * lost commits. It may then have lost them under the same tokens, so an excuse holds only for
   * what was verified.
   */
  static List<Long> unvouched(LogStatus status, Facts facts) {
    Progress progress = facts.progress();
    Map<Long, Long> floors = progress == null ? Map.of() : progress.join().floors();
    return status.unheard().stream()
        .filter(
            one ->
                !one.excused()
                    || (one.closure().retiredAt() == null
                        && one.hasAbortedFrom(floors.getOrDefault(one.stream(), 0L))))
        .map(Unheard::stream)
        .toList();
  }

  /** The streams in which a missing reply bars a pass. */
  static List<Long> atRisk(LogStatus status, Facts facts) {
    return risky(status, facts).map(Unheard::stream).toList();
  }

  private static Stream<Unheard> risky(LogStatus status, Facts facts) {
    Predicate<Unheard> outlived = facts.part(Witnesses.NONE).mayHaveOutlived();
    return status.unheard().stream()
        .filter(one -> outlived.test(one) || (!one.excused() && one.hasAbortedFrom(0)));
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
    if (!tokens.equals(latest) || tokens.containsValue("")) {
      latest = tokens;
      latestSince = loop.nanoTime();
      endsSince = null;
      sentSince = List.of();
    }
    Tails known = keeper.facts().part(Tails.NONE);
    refused =
        asked.entrySet().stream()
            .filter(one -> !known.held(one.getValue(), tokens) && !sentSince.contains(one.getKey()))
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
