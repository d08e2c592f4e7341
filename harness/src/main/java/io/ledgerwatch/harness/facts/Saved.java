package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.log.Testimony;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/**
 * All that a node or a launcher knows of a run. The findings and their evidence follow from it.
 *
 * @param at when this was known, by the clock of the node that knew it
 */
public record Saved(Setting setting, Facts facts, LeaderView view, Instant at) {
  /** The facts of both, with the view of the one that got further. */
  public Saved merge(Saved other) {
    boolean further =
        facts.phase() != other.facts.phase()
            ? facts.phase().compareTo(other.facts.phase()) > 0
            : facts.clock().isAsFarAs(other.facts.clock());
    return (further ? this : other).with(factsOfBoth(other));
  }

  /** This view of the run, with the facts of both. */
  public Saved withFactsOf(Saved other) {
    return other.facts.ending() != null && facts.ending() == null
        ? merge(other)
        : with(factsOfBoth(other));
  }

  private Facts factsOfBoth(Saved other) {
    return facts.merge(new Judge(setting), other.facts, at.isAfter(other.at) ? at : other.at);
  }

  /** The same, with whatever some disks have against a close that never heard them. */
  public Saved hear(Supplier<List<Testimony>> disks) {
    Proof proof = facts.part(Proof.NONE);
    if (proof.equals(Proof.NONE)) {
      return this;
    }
    return proof.contradictions(disks.get(), at).reduce(this, Saved::learn, Saved::merge);
  }

  public Saved learn(Facts more) {
    return with(factsOfBoth(with(more)));
  }

  public Saved with(Facts others) {
    return new Saved(setting, others, view, at);
  }

  public RunState state(boolean reachesStore) {
    return view.state(
        setting, facts, entries().stream().map(Grouping.Entry::finding).toList(), reachesStore);
  }

  /** The evidence of each finding as JSON text, in the order of the findings. */
  public List<String> evidence() {
    return entries().stream()
        .map(entry -> Evidence.of(setting, facts.coverage(), entry).toJson())
        .toList();
  }

  private List<Grouping.Entry> entries() {
    return facts.filings().isEmpty()
        ? List.of()
        : Grouping.entries(new Judge(setting), facts.filings(), facts.coverage());
  }
}
