package io.ledgerwatch.harness.lead;

import io.ledgerwatch.harness.Awaited;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.log.IntentLogKeeper.LogStatus;
import io.ledgerwatch.harness.search.Searches;

/** Lists what a close has not done yet. A run that has failed can end without some of it. */
record Unfinished(
    LogWatch log,
    LateFaults faults,
    Prover prover,
    FinalWorkerPoll witnesses,
    FinalAuditorPoll auditors) {
  Awaited list(Facts facts, Audit audit, Searches searches) {
    LogStatus status = log.status();
    String checks = audit.standing().waitingFor(prover.last());
    Awaited awaited =
        new Awaited()
            .unless(status.whole(), "a quorum of every log group")
            .unless(status.openStreams() == 0, status.openStreams() + " open streams")
            .unless(!faults.awaited(), "a fault to end")
            .unless(prover.isLastCurrent(), "the last heartbeat")
            .unless(!witnesses.awaitsAWorker(), "a worker that is not done")
            .unless(
                witnesses.isOver(),
                "the witnesses, with %d nodes silent and the replies of %d streams missing"
                    .formatted(witnesses.silent().size(), status.unheard().size()))
            .unless(
                checks.isEmpty(), "the checks through heartbeat " + prover.last() + ": " + checks)
            .unless(!audit.hasUnjudgedReads(prover.last()), "the history of some reads")
            .unless(facts.loss().stream().allMatch(loss -> loss.lost().exact()), "an exact count")
            .unless(
                auditors.silent().isEmpty(), auditors.silent().size() + " auditors' last words");
    prover.owed().forEach(owed -> awaited.unless(false, owed.text()));
    return facts.clean() ? awaited : searches.addTo(awaited);
  }
}
