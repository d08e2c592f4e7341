package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Holds the ledger's answers against the truth, and verifies transfers as an audit would. */
public final class LedgerCheck {
  private final World world;
  private final RunSpec spec;
  private final Truth truth;
  private final Workload workload;
  private final Map<Long, Long> verified = new TreeMap<>();

  public LedgerCheck(World world, RunSpec spec, Truth truth) {
    this.world = world;
    this.spec = spec;
    this.truth = truth;
    workload = new Workload(spec.bank());
  }

  /** For each stream, the sequence number below which a whole page has had every outcome firm. */
  public Map<Long, Long> verified() {
    return new TreeMap<>(verified);
  }

  public boolean hasVerifiedAll() {
    return truth.sentBelow().entrySet().stream()
        .allMatch(sent -> verified.getOrDefault(sent.getKey(), 0L) >= sent.getValue());
  }

  /** Reads the outcomes that are not verified, and checks the answer when it comes. */
  public CompletableFuture<IntentLogReader.Page> outcomes(IntentLogReader ledger, SimNode node) {
    Map<Long, Long> sent = truth.sentBelow();
    CompletableFuture<IntentLogReader.Page> page = ledger.outcomes(verified());
    node.when(page, (answer, failure) -> take(Objects.requireNonNull(answer), sent));
    return page;
  }

  /** Asks what the store would have lost if it had gone back to a version, and checks that. */
  public void lost(IntentLogReader ledger, SimNode node, long version) {
    Map<Long, Long> due = truth.sentBelow();
    Map<Long, long[]> reached = new TreeMap<>();
    List<Transfer> gone = new ArrayList<>();
    for (Transfer commit : truth.commits()) {
      long[] slots = reached.computeIfAbsent(commit.stream(), stream -> new long[spec.slots()]);
      if (commit.version() <= version) {
        slots[(int) (commit.sequence() % slots.length)] = commit.sequence() + 1;
      } else {
        gone.add(commit);
      }
    }
    List<Transfer> recorded = gone.stream().filter(truth::isAcknowledgedOnTwoDisks).toList();
    node.when(
        ledger.lost(reached, due),
        (loss, failure) -> {
          List<Transfer> most =
              truth.commits().stream()
                  .filter(one -> one.version() > version)
                  .filter(one -> one.sequence() < due.getOrDefault(one.stream(), Long.MAX_VALUE))
                  .toList();
          world.mark(loss.exact() ? "exact loss" : "bounded loss");
          boolean enough =
              loss.transfers() >= recorded.size()
                  && loss.amount() >= amount(recorded)
                  && (recorded.isEmpty() || !loss.first().isEmpty());
          require(
              loss.transfers() <= most.size()
                  && loss.amount() <= amount(most)
                  && loss.first().stream().allMatch(one -> truth.versionOf(one) > version)
                  && (enough || !loss.exact()),
              loss + " after " + version + ", of " + recorded.size() + " to " + most.size());
        });
  }

  private void take(IntentLogReader.Page page, Map<Long, Long> sentWhenAsked) {
    Map<Long, Long> reach = verified();
    for (IntentLogReader.Outcomes part : page.streams()) {
      check(part);
      reach.merge(part.stream(), part.first() + part.states().length, Math::max);
    }
    if (page.whole()) {
      sentWhenAsked.forEach(
          (stream, sent) ->
              require(
                  reach.getOrDefault(stream, 0L) >= sent,
                  "a whole page lacks some of the first " + sent + " of " + Streams.name(stream)));
      page.streams().forEach(part -> verified.merge(part.stream(), part.firm(), Math::max));
    }
  }

  private void check(IntentLogReader.Outcomes part) {
    long stream = part.stream();
    long floor = verified.getOrDefault(stream, 0L);
    require(part.first() <= floor, Streams.name(stream) + " was trimmed to " + part.first());
    long end = part.first() + part.states().length;
    require(part.firm() <= end, Streams.name(stream) + " is firm beyond its end");
    if (part.closed()) {
      truth.closedAt(stream, end);
    }
    for (int i = 0; i < part.states().length; i++) {
      Receipt intent = workload.draw(stream, part.first() + i);
      byte state = part.states()[i];
      String name = Streams.name(stream) + "-" + intent.sequence();
      require(part.digests()[i] == intent.digest(Hash.key(spec.bank().seed())), name + " differs");
      require(
          intent.sequence() >= part.firm()
              || (state != IntentLogReader.Outcomes.OPEN
                  && truth.isDecidedOnTwoDisks(stream, intent.sequence())),
          name + " is not firm");
      if (state != IntentLogReader.Outcomes.OPEN) {
        truth.logged(
            new Transfer(
                stream,
                intent.sequence(),
                intent.from(),
                intent.to(),
                intent.amount(),
                IntentLogReader.Outcomes.isAborted(state) ? Outcome.ABORTED : Outcome.COMMITTED,
                part.positions()[i],
                IntentLogReader.Outcomes.isSettled(state)));
      }
    }
  }

  private static long amount(List<Transfer> transfers) {
    return transfers.stream().mapToLong(Transfer::amount).sum();
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      world.fail(new Broken(Invariant.ANSWERS_TRUE, otherwise));
    }
  }
}
