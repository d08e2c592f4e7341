package io.ledgerwatch.audit.evidence;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Evidence of format 1, as it is stored, and the same rows as exhibits of today. */
record EvidenceFormatOne(Finding reported, Known setting, List<Stored> exhibits) {
  record Known(Bank bank, List<String> copies, boolean streamFed) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "about")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = StoredCommit.class, name = "commit"),
    @JsonSubTypes.Type(value = StoredRow.class, name = "row"),
    @JsonSubTypes.Type(value = Listing.class, name = "listing"),
    @JsonSubTypes.Type(value = Disputed.class, name = "dispute")
  })
  interface Stored {
    List<Exhibit> migrate(Known setting);
  }

  record Change(long version, long key, @Nullable String before, @Nullable String after) {
    Exhibit.Change migrate() {
      return new Exhibit.Change(version, key, before, after);
    }
  }

  record Listing(String copy, long version, List<Change> first, List<Change> second)
      implements Stored {
    @Override
    public List<Exhibit> migrate(Known setting) {
      return List.of(
          new ListingExhibit(
              copy,
              version - 1,
              version,
              first.stream().map(Change::migrate).toList(),
              second.stream().map(Change::migrate).toList()));
    }
  }

  record Slot(String copy, long version, long key, @Nullable String value) {}

  record Disputed(Transfer told, Transfer settled, List<Slot> slots) implements Stored {
    @Override
    public List<Exhibit> migrate(Known setting) {
      long version =
          LongStream.of(told.version(), settled.version()).filter(one -> one > 0).min().orElse(1);
      List<Exhibit.Slot> views =
          slots.stream().map(slot -> new Exhibit.Slot(slot.copy, true, slot.value)).toList();
      if (told.outcome() != settled.outcome()) {
        return List.of(new DisputeExhibit(new Dispute(told, settled), version, version, views));
      }
      // Both say committed, at two versions.
      List<PlacementExhibit.Shown> shown = new ArrayList<>();
      for (Slot slot :
          slots.isEmpty()
              ? List.of(
                  new Slot(
                      setting.copies.get(0),
                      0,
                      Streams.slotKey(told.stream(), 0, 1),
                      told.receipt().text()))
              : slots) {
        PlacementExhibit.Write write =
            new PlacementExhibit.Write(
                settled.version(),
                settled.version(),
                new Exhibit.Change(settled.version(), slot.key, null, slot.value));
        shown.add(new PlacementExhibit.Shown(slot.copy, true, 0, List.of(write), List.of()));
      }
      return List.of(new PlacementExhibit(TransferId.of(told), told, shown));
    }
  }

  Evidence migrate() {
    List<Filing> filings =
        exhibits.stream()
            .flatMap(stored -> stored.migrate(setting).stream())
            .map(
                exhibit ->
                    new Filing(
                        exhibit,
                        reported.check(),
                        reported.reportedAt(),
                        reported.namedAt(),
                        reported.steps()))
            .toList();
    // Format 1 has no record of the copies that were searched, other than its conclusion.
    Map<String, Long> examined = new TreeMap<>();
    setting.copies.stream()
        .filter(copy -> !reported.unexamined().contains(copy))
        .forEach(copy -> examined.put(copy, Long.MAX_VALUE));
    return new Evidence(
        Evidence.FORMAT,
        reported,
        new Setting(setting.bank, setting.copies, setting.streamFed, true),
        new SearchExtent(examined, List.of(), Long.MAX_VALUE),
        filings);
  }
}
