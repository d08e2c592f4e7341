package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Exhibit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Raw reads of the log. */
final class Excerpts {
  private Excerpts() {}

  /** For each stream, its commits in a window and the transfers with these sequence numbers. */
  static CompletableFuture<List<Ledger.Excerpt>> read(
      Ledger ledger, long after, long through, Map<Long, Set<Long>> sequences) {
    if (sequences.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    Map<Long, long[]> streams = new HashMap<>();
    sequences.forEach((stream, wanted) -> streams.put(stream, Reads.array(wanted)));
    return ledger.excerpts(after, through, streams);
  }

  /** What the streams within reach have committed in a window. */
  static CompletableFuture<List<Ledger.Excerpt>> read(
      Ledger ledger, long after, long through, Set<Long> streams) {
    Map<Long, Set<Long>> sequences = new HashMap<>();
    streams.forEach(stream -> sequences.put(stream, Set.of()));
    return read(ledger, after, through, sequences);
  }

  /** Every commit of these streams in a window, in order. Fails unless all are complete. */
  static CompletableFuture<List<Transfer>> commits(
      Ledger ledger, long after, long through, Set<Long> streams) {
    return read(ledger, after, through, streams)
        .thenApplyAsync(
            excerpts -> {
              if (excerpts.stream().filter(Ledger.Excerpt::complete).count() < streams.size()) {
                throw new StoreException(
                    StoreException.Kind.UNAVAILABLE, "part of the intent log is out of reach");
              }
              return transfers(excerpts).stream()
                  .filter(transfer -> transfer.outcome() == Outcome.COMMITTED)
                  .sorted(Comparator.comparingLong(Transfer::version))
                  .toList();
            });
  }

  /** The dropped transfers that are known not to have committed in the excerpts' window. */
  static List<Exhibit.Trimmed> trimmed(List<Ledger.Excerpt> excerpts) {
    return excerpts.stream()
        .filter(Ledger.Excerpt::complete)
        .map(excerpt -> new Exhibit.Trimmed(excerpt.stream(), excerpt.trimmedBelow()))
        .toList();
  }

  static List<Transfer> transfers(List<Ledger.Excerpt> excerpts) {
    return excerpts.stream().flatMap(excerpt -> excerpt.transfers().stream()).toList();
  }
}
