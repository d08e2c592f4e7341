package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Investigator.Case;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's facts. It never holds a finding without its evidence. Used on the node's loop. */
public final class FactKeeper {
  static final Method EVIDENCE = new Method("audit.evidence");
  static final Duration EVIDENCE_TIMEOUT = Duration.ofSeconds(3);
  private static final Logger LOG = LoggerFactory.getLogger(FactKeeper.class);

  /** Where facts outlive the process. */
  public interface Shelf {
    Optional<Saved> load();

    /** Completes with whether they are now on disk. */
    CompletableFuture<Boolean> save(Saved saved);
  }

  /** All that a node keeps. */
  public record Saved(Facts facts, LeaderView view, Map<String, Case> cases) {}

  private final Loop loop;
  private final Network network;
  private final Shelf shelf;
  private final Map<String, Case> cases = new HashMap<>();
  private final Set<String> fetching = new HashSet<>();
  private Saved saved;
  private Facts facts;
  private LeaderView view;
  private boolean saving;

  FactKeeper(Loop loop, Network network, Shelf shelf) {
    this.loop = loop;
    this.network = network;
    this.shelf = shelf;
    saved = shelf.load().orElse(new Saved(Facts.NONE, LeaderView.NONE, Map.of()));
    facts = saved.facts();
    view = saved.view();
    cases.putAll(saved.cases());
    network.serve(EVIDENCE, (caller, body) -> loop.submit(() -> handOver(body.text())));
  }

  Facts facts() {
    return facts;
  }

  /** The run's entries, each with its evidence. */
  List<Case> cases() {
    return facts.findings().stream()
        .map(finding -> Objects.requireNonNull(cases.get(finding.id())))
        .toList();
  }

  LeaderView view() {
    return view;
  }

  /** The facts that are on this node's disk. */
  Facts saved() {
    return saved.facts();
  }

  void see(LeaderView latest) {
    view = latest;
  }

  /** Takes facts whose findings, if any, this node has the evidence for. */
  void learn(Facts more) {
    facts = facts.merge(more);
    save();
  }

  void doubt(Reason reason) {
    if (facts.doubts().stream().noneMatch(known -> known.code().equals(reason.code()))) {
      LOG.warn("The run cannot pass: {}", reason.text());
      learn(Facts.NONE.with(reason));
    }
  }

  /** Notes that a check has failed at a version. From now on no leader's pass holds. */
  void suspect(long version) {
    String text = "A check failed at version " + version + ", and no search has shown the cause.";
    learn(Facts.NONE.suspecting(new Reason("unexplained", text)));
  }

  void found(List<Case> found) {
    found.forEach(one -> cases.merge(one.finding().id(), one, FactKeeper::fuller));
    learn(Facts.NONE.with(found.stream().map(Case::finding).toList()));
  }

  /** Takes another node's facts, unless evidence has to be fetched first: they will come again. */
  void learnFrom(String peer, Facts theirs) {
    List<Finding> merged = facts.merge(theirs).findings();
    for (Finding finding : merged) {
      if (theirs.findings().contains(finding) && lacksEvidence(finding)) {
        fetch(peer, finding.id());
      }
    }
    if (merged.stream().allMatch(finding -> cases.containsKey(finding.id()))) {
      learn(theirs);
    } else {
      suspect(merged.get(0).badAt());
    }
  }

  /** The newer case, unless it was made from fewer copies. */
  private static Case fuller(Case held, Case next) {
    return held.finding().unexamined().size() < next.finding().unexamined().size() ? held : next;
  }

  private boolean lacksEvidence(Finding finding) {
    Case held = cases.get(finding.id());
    return held == null || (!facts.findings().contains(finding) && !held.finding().equals(finding));
  }

  private void fetch(String peer, String id) {
    if (fetching.add(id)) {
      loop.when(
          network.call(peer, EVIDENCE, new Out().text(id), EVIDENCE_TIMEOUT),
          (reply, failure) -> {
            fetching.remove(id);
            if (failure == null) {
              found(List.of(reply.json(Case.class)));
            }
          });
    }
  }

  private CompletableFuture<Out> handOver(String id) {
    Case held = cases.get(id);
    return held == null
        ? CompletableFuture.failedFuture(CallException.refusal(0, "no evidence for " + id))
        : CompletableFuture.completedFuture(new Out().json(held));
  }

  /** The clock alone is not worth a write. A write that fails is tried at the next news. */
  private void save() {
    boolean sameCases = cases.equals(saved.cases());
    if (saving || (sameCases && facts.with(saved.facts().clock()).equals(saved.facts()))) {
      return;
    }
    saving = true;
    Saved next = new Saved(facts, view, Map.copyOf(cases));
    loop.when(
        shelf.save(next),
        (done, failure) -> {
          if (failure == null && done) {
            saved = next;
            saving = false;
            save();
          } else {
            loop.schedule(Duration.ofSeconds(1), () -> saving = false);
          }
        });
  }
}
