package io.ledgerwatch.audit.offchain;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.judge.Text;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The transfers whose turn in a slot a copy's history passes over. A transfer that aborted may have
 * written no receipt, so only the log can tell which of them the copy lacks.
 */
public final class SkippedTurns {
  private static final int MOST = 4096;

  /** For each such transfer, the change that passed over it. */
  private final Map<TransferId, Change> skips = new LinkedHashMap<>();

  public SkippedTurns(HistoryTail history, int slots) {
    for (Change change : history.changes()) {
      long from = Receipt.reached(Text.receipt(change.key(), change.before()));
      long written = Receipt.reached(Text.receipt(change.key(), change.after())) - 1;
      for (long turn = written - slots; turn >= from && skips.size() < MOST; turn -= slots) {
        skips.putIfAbsent(new TransferId(Streams.ofSlotKey(change.key()), turn), change);
      }
    }
  }

  public List<TransferId> transfers() {
    return List.copyOf(skips.keySet());
  }

  /** The changes that took the slot of a committed transfer, by the log's records. */
  public List<Change> overLostTransfers(List<Transfer> records) {
    return records.stream()
        .filter(one -> one.outcome() == Outcome.COMMITTED)
        .flatMap(one -> Stream.ofNullable(skips.get(TransferId.of(one))))
        .toList();
  }

  /** Whether {@link #transfers} has them all. */
  public boolean isComplete() {
    return skips.size() < MOST;
  }
}
