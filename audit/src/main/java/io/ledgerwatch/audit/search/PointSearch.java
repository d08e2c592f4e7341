package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Exhibit.Claim;
import io.ledgerwatch.audit.judge.Exhibit.Source;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
      inquiry.file(new Exhibit.Dispute(dispute.told(), dispute.settled(), slots(dispute.told())));
    }
  }

  /** A sealed stream's slots are not used again, so a recent version still shows how it ended. */
  private List<Exhibit.SlotView> slots(Transfer transfer) {
    Store store = inquiry.sources.store();
    long version =
        inquiry.reach.askAny(store::newest).values().stream().reduce(Math::min).orElse(0L);
    KeyRange range = Streams.slotKeys(transfer.stream());
    List<Exhibit.SlotView> slots = new ArrayList<>();
    Map<String, List<Rows>> scans =
        inquiry.reach.askAny(copy -> Reads.scan(store, copy, version, range));
    for (Map.Entry<String, List<Rows>> scan : scans.entrySet()) {
      Reads.texts(scan.getValue(), range)
          .forEach(
              (key, text) -> {
                Receipt held = Text.receipt(key, text);
                if (held != null && held.sequence() == transfer.sequence()) {
                  slots.add(new Exhibit.SlotView(scan.getKey(), version, key, text));
                }
              });
    }
    return slots;
  }
}
