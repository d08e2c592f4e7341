package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Format 1's exhibit of one version on every copy. It becomes a step for each, and its transfers.
 */
record StoredCommit(long version, List<View> copies, List<Transfer> logged, List<Trimmed> trimmed)
    implements EvidenceFormatOne.Stored {
  /** If the history is not all that the copy lists, reads fill it in. */
  record View(
      String copy,
      boolean listsAll,
      List<EvidenceFormatOne.Change> history,
      List<EvidenceFormatOne.Change> reads,
      List<EvidenceFormatOne.Change> later) {
    List<Change> writes() {
      Set<Long> listed =
          history.stream().map(EvidenceFormatOne.Change::key).collect(Collectors.toSet());
      Stream<EvidenceFormatOne.Change> read =
          reads.stream()
              .filter(
                  row ->
                      !listsAll
                          && !listed.contains(row.key())
                          && !Objects.equals(row.before(), row.after()));
      return Stream.concat(history.stream(), read).map(EvidenceFormatOne.Change::migrate).toList();
    }
  }

  /**
   * The log's word that no transfer of a stream below a sequence number committed at this version.
   */
  record Trimmed(long stream, long below) {}

  @Override
  public List<Exhibit> migrate(EvidenceFormatOne.Known setting) {
    Map<String, List<Change>> writes = new LinkedHashMap<>();
    copies.forEach(view -> writes.put(view.copy, view.writes()));
    List<Exhibit> exhibits = new ArrayList<>();
    for (View view : copies) {
      exhibits.add(step(view, writes));
    }
    Map<TransferId, Map<String, List<Change>>> receipts = new LinkedHashMap<>();
    Map<TransferId, Transfer> records = new HashMap<>();
    for (Transfer record : logged) {
      records.put(TransferId.of(record), record);
      if (record.outcome() == Outcome.COMMITTED && record.version() == version) {
        receipts.put(TransferId.of(record), Map.of());
      }
    }
    writes.forEach((copy, changes) -> changes.forEach(change -> add(receipts, copy, change)));
    receipts.forEach(
        (id, shown) ->
            exhibits.add(
                shown.isEmpty()
                    ? loss(Objects.requireNonNull(records.get(id)))
                    : placement(id, records.get(id), shown, writes)));
    return exhibits;
  }

  private static void add(
      Map<TransferId, Map<String, List<Change>>> receipts, String copy, Change change) {
    Receipt receipt = Text.receipt(change.key(), change.after());
    if (receipt != null && !receipt.fences()) {
      TransferId id = new TransferId(Streams.ofSlotKey(change.key()), receipt.sequence());
      Map<String, List<Change>> shown = new LinkedHashMap<>(receipts.getOrDefault(id, Map.of()));
      shown.computeIfAbsent(copy, none -> new ArrayList<>()).add(change);
      receipts.put(id, shown);
    }
  }

  private Exhibit step(View view, Map<String, List<Change>> writes) {
    List<Change> changes = writes.getOrDefault(view.copy, List.of());
    Set<Long> keys = new TreeSet<>();
    for (Change change : changes) {
      Receipt receipt = Text.receipt(change.key(), change.after());
      keys.addAll(
          receipt == null || receipt.fences()
              ? List.of(change.key())
              : List.of(receipt.from(), receipt.to()));
    }
    if (changes.isEmpty()) {
      writes.values().forEach(its -> its.forEach(change -> keys.add(change.key())));
    }
    List<StepExhibit.Peer> peers = new ArrayList<>();
    writes.forEach(
        (copy, its) ->
            its.stream()
                .filter(change -> !copy.equals(view.copy) && keys.contains(change.key()))
                .forEach(change -> peers.add(new StepExhibit.Peer(copy, change))));
    StepExhibit.Grain grain =
        view.listsAll || !view.history.isEmpty()
            ? StepExhibit.Grain.POSITION
            : StepExhibit.Grain.READS;
    return new StepExhibit(
        view.copy, grain, version, version, List.copyOf(keys), changes, peers, logged);
  }

  private Exhibit loss(Transfer record) {
    List<Exhibit.Slot> slots =
        copies.stream().map(view -> new Exhibit.Slot(view.copy, true, null)).toList();
    return new LossExhibit(
        null,
        record,
        version,
        version - 1,
        version,
        new Finding.Lost(1, record.amount(), true),
        slots);
  }

  private Exhibit placement(
      TransferId id,
      @Nullable Transfer record,
      Map<String, List<Change>> receipts,
      Map<String, List<Change>> writes) {
    Change slot = receipts.values().iterator().next().get(0);
    Receipt receipt = Objects.requireNonNull(Text.receipt(slot.key(), slot.after()));
    Transfer known = record;
    boolean dropped =
        trimmed.stream().anyMatch(one -> one.stream == id.stream() && id.sequence() < one.below);
    if (record == null
        && dropped
        && Receipt.reached(Text.receipt(slot.key(), slot.before())) <= id.sequence()) {
      known =
          new Transfer(
              id.stream(),
              id.sequence(),
              receipt.from(),
              receipt.to(),
              receipt.amount(),
              Outcome.ABORTED,
              0,
              false);
    }
    // Only one version was read, so a copy cannot be missing a transfer that belongs to another.
    boolean elsewhere =
        record != null && record.outcome() == Outcome.COMMITTED && record.version() != version;
    List<PlacementExhibit.Shown> shown = new ArrayList<>();
    writes.forEach(
        (copy, changes) -> {
          List<PlacementExhibit.Write> its =
              receipts.getOrDefault(copy, List.of()).stream()
                  .map(change -> new PlacementExhibit.Write(version, version, change))
                  .toList();
          if (!elsewhere || !its.isEmpty()) {
            List<Change> rows =
                changes.stream()
                    .filter(
                        change -> change.key() == receipt.from() || change.key() == receipt.to())
                    .toList();
            shown.add(new PlacementExhibit.Shown(copy, true, 0, its, rows));
          }
        });
    return new PlacementExhibit(id, known, shown);
  }
}
