package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.ShardLossExhibit;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the commits that lack a row, once shards have gone back. One that kept a row shows on the
 * other shards. One that was wholly on those shards shows only in what the audit had read.
 */
public final class ShardSearch {
  private final int slots;
  private final NavigableMap<Long, ShardLossExhibit.Remnant> commits = new TreeMap<>();

  /** Takes what every shard still has of a stretch, and the transfers that were seen there. */
  public ShardSearch(Bank bank, int slots, List<Changes> applied, List<RecentReceipts.Place> seen) {
    this.slots = slots;
    Workload workload = new Workload(bank);
    for (RecentReceipts.Place place : seen) {
      TransferId id = place.id();
      add(place.position(), id.stream(), workload.draw(id.stream(), id.sequence()));
    }
    for (Changes changes : applied) {
      for (int i = 0; i < changes.size(); i++) {
        long version = changes.versions().get(i);
        long key = changes.keys().get(i);
        at(version).keys().add(key);
        Receipt receipt = Text.isSlot(key) ? Receipt.read(changes.after(), i) : null;
        if (receipt != null && !receipt.fences()) {
          add(version, Streams.ofSlotKey(key), receipt);
        }
      }
    }
  }

  /** In the order of their versions. */
  public List<ShardLossExhibit.Remnant> damaged() {
    return commits.values().stream().filter(commit -> !commit.isWhole(slots)).toList();
  }

  private void add(long version, long stream, Receipt receipt) {
    Transfer transfer = Transfer.of(stream, receipt, Outcome.COMMITTED, version, false);
    if (!at(version).transfers().contains(transfer)) {
      at(version).transfers().add(transfer);
    }
  }

  private ShardLossExhibit.Remnant at(long version) {
    return commits.computeIfAbsent(
        version,
        any -> new ShardLossExhibit.Remnant(version, new ArrayList<>(), new ArrayList<>()));
  }
}
