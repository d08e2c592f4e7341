package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.report.Coverage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the errors with which a store answers a node's writes, so that the report can say why
 * transfers aborted. Errors that differ only in their numbers count as one.
 */
public final class WriteErrors extends ForwardingStore {
  private static final int MOST_KINDS = 64;
  private static final int MOST_CHARACTERS = 300;
  private static final int SHOWN = 3;

  private final Store store;
  private final Map<String, Count> counts = new HashMap<>();
  private boolean changed;

  WriteErrors(Store store) {
    super(store);
    this.store = store;
  }

  /** Those of this machine's nodes. */
  public static List<Coverage.WriteError> commonest(RunFolder folder) {
    return CountFiles.ERRORS.read(folder).values().stream()
        .sorted(Comparator.comparingLong(Count::failed).reversed())
        .limit(SHOWN)
        .map(count -> new Coverage.WriteError(count.error(), count.failed()))
        .toList();
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return super.commit(batch)
        .thenApply(
            answers -> {
              answers.errors().forEach(this::count);
              return answers;
            });
  }

  @Override
  public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
    return store.newest(copy, partitions);
  }

  void write(RunFolder folder) {
    CountFiles.ERRORS.write(folder, news());
  }

  /** Empty if nothing has been counted since the last call. */
  private synchronized Map<String, Count> news() {
    Map<String, Count> all = changed ? Map.copyOf(counts) : Map.of();
    changed = false;
    return all;
  }

  private synchronized void count(String error) {
    String line =
        KnownSecrets.ofProcess()
            .hider()
            .apply(error)
            .lines()
            .findFirst()
            .orElse("")
            .replaceAll("\\p{Cntrl}", " ");
    String message = line.substring(0, Math.min(line.length(), MOST_CHARACTERS));
    String kind = message.replaceAll("[0-9]+", "0");
    if (counts.size() < MOST_KINDS || counts.containsKey(kind)) {
      counts.merge(kind, Count.failure(message), Count::plus);
      changed = true;
    }
  }
}
