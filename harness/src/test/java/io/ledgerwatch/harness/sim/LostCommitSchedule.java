package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Investigator;
import io.ledgerwatch.audit.Investigator.Conclusion;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The store acknowledges one transfer and applies nothing, at the worst time for its worker. */
class LostCommitSchedule extends RunSchedule {
  private static final long FAULTS_WITHIN_MILLIS = 3000;

  /** The process that the store's answer reached. */
  private SimNode told;

  private Transactions losing;

  LostCommitSchedule(long seed) {
    super(seed);
  }

  /** The faults end well before the load does, so every surviving record is within reach. */
  @Override
  void planFaults() {
    faults.plan(FAULTS_WITHIN_MILLIS);
    world.after(world.nanosBetween(1000, 5000), () -> truth.setLosing(true));
    world.after(5500 * World.MILLISECOND, () -> truth.setLosing(false));
  }

  @Override
  Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      @Override
      public CompletableFuture<Commits> commit(Transactions batch) {
        CompletableFuture<Commits> answers = super.commit(batch);
        if (losing == null && truth.isToLose(batch)) {
          losing = batch;
          if (world.chance(0.5)) {
            faults.pause(node.self(), world.nanosBetween(2000, 4000));
          }
          return answers.thenApply(
              heard -> {
                told = heard.status(0) == Commits.Status.COMMITTED ? node : null;
                return heard;
              });
        }
        return answers;
      }
    };
  }

  @Override
  Investigator.Result investigate(Suspicion suspicion, long verified) {
    if (suspicion instanceof Suspicion.Dispute dispute && truth.isLost(dispute.told())) {
      return found("caught by a dispute");
    }
    if (suspicion instanceof Suspicion.Receipts window && truth.showsLoss(window)) {
      return found("caught by the ledger");
    }
    if (suspicion instanceof Suspicion.Review review) {
      return new Investigator.Result(Conclusion.VIOLATION, review.cases(), "");
    }
    return super.investigate(suspicion, verified);
  }

  @Override
  void judge(RunState state) {
    if (state.findings().isEmpty()
        && told != null
        && (told.isAlive() || truth.lossIsOnTwoDisks())) {
      throw new Broken(Invariant.PASS_EARNED, "the lost commit was missed: " + describe(state));
    }
    if (state.findings().isEmpty()) {
      super.judge(state);
    } else if (state.ending().verdict() != Verdict.FAIL) {
      throw new Broken(Invariant.PASS_EARNED, "a finding is no fail: " + describe(state));
    }
  }

  private Investigator.Result found(String how) {
    world.mark(how);
    return new Investigator.Result(Conclusion.VIOLATION, List.of(lost(unexamined())), "");
  }

  /** The copies that a search made now would miss. */
  List<String> unexamined() {
    return List.of();
  }

  static Investigator.Case lost(List<String> unexamined) {
    Finding finding =
        new Finding(
            "lost",
            "lost",
            Check.LEDGER,
            "",
            List.of("primary"),
            1L,
            true,
            0,
            1,
            1,
            List.of(),
            List.of(),
            List.of(),
            Instant.EPOCH,
            Instant.EPOCH,
            unexamined,
            List.of());
    return new Investigator.Case(finding, "{}");
  }
}
