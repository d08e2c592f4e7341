package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.judge.Filing;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every heartbeat that is known to have been acknowledged. They must all lie on one chain, so each
 * term must begin where an earlier one ends, or above it. A store that went back fails that test
 * whenever the witness turns up, also after the chain has regained its height.
 *
 * @param terms in the order in which they begin
 */
public record Chain(List<Term> terms) implements Part<Chain> {
  public static final Chain NONE = new Chain(List.of());

  /** A term begins with each leader, and after each heartbeat of another. */
  private static final int MAX_TERMS = 10_000;

  private static final Comparator<Term> ORDER =
      Comparator.<Term>comparingLong(term -> term.builtOn.ordinal()).thenComparingLong(Term::id);

  /**
   * Heartbeats of one process, each of which replaced the one before.
   *
   * @param id the nonce of the first
   * @param builtOn what the first replaced
   * @param missed one that was known to be acknowledged when the first was sent, and that {@code
   *     builtOn} lacks. Nothing else says which side of a fork came first
   * @param position that of {@code last} or a later one, if the store's reply gave any
   * @param holder the one member that still showed {@code missed} then, if that is known
   * @param afterAnotherRun whether the first replaced a heartbeat of another run in mid-run. So the
   *     store was restored from a backup of that run
   */
  public record Term(
      long id,
      Heartbeat builtOn,
      Heartbeat last,
      @Nullable Heartbeat missed,
      @Nullable Long position,
      @Nullable Holder holder,
      boolean afterAnotherRun) {
    public Term through(Heartbeat next) {
      return new Term(id, builtOn, next, missed, null, holder, afterAnotherRun);
    }

    /** The same, with the version in the reply to its last heartbeat; 0 if that had none. */
    public Term at(long version) {
      return new Term(
          id, builtOn, last, missed, version == 0 ? null : version, holder, afterAnotherRun);
    }

    /** The same, with the member that had what it missed. */
    public Term heldBy(Holder member) {
      return new Term(id, builtOn, last, missed, position, member, afterAnotherRun);
    }
  }

  /** A member, and the token of its life before it was seen to have a heartbeat. */
  public record Holder(String copy, String life) {}

  @Override
  public Chain merge(Chain other) {
    Map<Long, Term> byId = new HashMap<>();
    Stream.concat(terms.stream(), other.terms.stream())
        .forEach(
            term ->
                byId.merge(term.id, term, (a, b) -> a.last.ordinal() < b.last.ordinal() ? b : a));
    return new Chain(
        byId.values().stream().sorted(ORDER).skip(Math.max(0, byId.size() - MAX_TERMS)).toList());
  }

  @Override
  public List<Chain> slices() {
    int older = Math.max(0, terms.size() - 1);
    return Stream.concat(
            Buckets.of(terms.subList(0, older), Term::id, Chain::new),
            Stream.of(new Chain(terms.subList(older, terms.size()))))
        .toList();
  }

  /** Whether it may have let its earliest terms go. */
  boolean isFull() {
    return terms.size() == MAX_TERMS;
  }

  /** What the first heartbeat of a term is known to have come after, and to lack. */
  public Optional<Heartbeat> missedBy(Heartbeat first) {
    return terms.stream().filter(term -> term.id == first.nonce()).findFirst().map(Term::missed);
  }

  /** The member that alone had a heartbeat, just before the chain went on without it. */
  public Optional<Holder> holderOf(Heartbeat lost) {
    return terms.stream()
        .filter(term -> lost.equals(term.missed))
        .flatMap(term -> Stream.ofNullable(term.holder))
        .findFirst();
  }

  /** Whether the store was ever found back at another run, whose receipts it may then hold. */
  public boolean metAnotherRun() {
    return terms.stream().anyMatch(Term::afterAnotherRun);
  }

  /** The first place at which two terms cannot both be on the chain. */
  Optional<LossExhibit.Fork> fork() {
    for (int i = 1; i < terms.size(); i++) {
      if (terms.get(i).builtOn.lacks(terms.get(i - 1).last)) {
        return Optional.of(new LossExhibit.Fork(terms.get(i - 1).last, terms.get(i).builtOn));
      }
    }
    return Optional.empty();
  }

  /** The exhibit of a fork, with what is known of the transfers that were lost. */
  Filing filing(LossExhibit.Fork fork, Optional<LossExhibit> known, Instant now) {
    LossExhibit loss =
        known
            .map(it -> it.with(fork))
            .orElse(
                new LossExhibit(
                    fork,
                    null,
                    0,
                    fork.builtOn().floor(),
                    past(fork),
                    new Finding.Lost(0, 0, false),
                    List.of()));
    String step =
        "The store accepted a heartbeat on top of one that was older than the last it had acknowledged.";
    return new Filing(loss, Check.HEARTBEAT, now, now, List.of(step));
  }

  /** A position above the one at which the two sides part. A floor is none: it comes before. */
  private long past(LossExhibit.Fork fork) {
    return positionInReply(fork.acknowledged()).orElse(Finding.UNBOUNDED);
  }

  /** What the store's reply gave for a heartbeat, as long as that is the last of its term. */
  public Optional<Long> positionInReply(Heartbeat heartbeat) {
    return terms.stream()
        .filter(term -> term.last.equals(heartbeat))
        .flatMap(term -> Stream.ofNullable(term.position))
        .findFirst();
  }
}
