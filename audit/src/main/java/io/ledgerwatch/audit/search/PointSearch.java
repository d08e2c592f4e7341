package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Exhibit.Claim;
import io.ledgerwatch.audit.judge.Exhibit.Source;
import io.ledgerwatch.audit.judge.Text;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Searches from a suspicion that already names its rows or its transfer. */
final class PointSearch {
  private final Inquiry inquiry;
  private final Tracer tracer;

  PointSearch(Inquiry inquiry, Tracer tracer) {
    this.inquiry = inquiry;
    this.tracer = tracer;
  }

  void search(Suspicion.Probe probe) {
    Rows answer = probe.answer();
    for (int i = 0; i < answer.size() && inquiry.hasTime(); i++) {
      Sighting row = Sighting.of(probe.copy(), answer, i);
      String other = Text.of(probe.against().values(), i);
      tracer.trace(row.add(probe.copy(), new Claim(Source.OTHER_ANSWER, answer.version(), other)));
    }
  }

  void search(Suspicion.Dispute dispute) {
    List<Long> versions =
        Stream.of(dispute.told(), dispute.settled())
            .filter(transfer -> transfer.outcome() == Outcome.COMMITTED)
            .map(Transfer::version)
            .sorted()
            .distinct()
            .toList();
    try {
      tracer.examine(new Lead(versions, Set.of(), List.of(dispute.told()), true));
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.COLLECTED) {
        throw e;
      }
      inquiry.step("The store no longer has those versions; the two records are the evidence.");
    }
    if (!inquiry.explained()) {
      inquiry.file(
          new Exhibit.Dispute(
              dispute.told(), dispute.settled(), SlotReads.of(inquiry, dispute.told())));
    }
  }
}
