package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.offchain.SurvivorSearch;
import io.ledgerwatch.audit.offchain.UndoneTransfers;
import io.ledgerwatch.audit.offchain.Unverified;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Works out from the log what the balances of a copy that has gone back should weigh. */
final class Weigher {
  private final CopySource source;
  private long recordsRead;

  /** In one round of looks, members whose slots are the same share a reading of the log. */
  private final Map<Map<Long, Long>, CompletableFuture<UndoneTransfers>> readings =
      new ConcurrentHashMap<>();

  Weigher(CopySource source) {
    this.source = source;
  }

  /** In all its readings. Only a few are ever owed. */
  long recordsRead() {
    return recordsRead;
  }

  void beginARound() {
    readings.clear();
  }

  /** Empty unless the log gives all the {@code lost} transfers that were counted. */
  CompletableFuture<Optional<SurvivorSearch>> search(
      Join.State verified, Optional<Unverified> log, Present copy, long weight, long lost) {
    return completedFuture(log)
        .thenComposeAsync(
            whole ->
                whole
                    .filter(one -> one.canTell(copy))
                    .map(one -> search(verified, one, copy, weight, lost))
                    .orElse(completedFuture(Optional.empty())),
            source.slowWork());
  }

  private CompletableFuture<Optional<SurvivorSearch>> search(
      Join.State verified, Unverified log, Present copy, long weight, long lost) {
    return readings
        .computeIfAbsent(
            copy.reached(),
            slots -> read(new UndoneTransfers(source.bank(), verified, copy, source.slots()), log))
        .thenApply(
            undone ->
                Optional.of(new SurvivorSearch(source.bank(), verified, log, copy, weight, undone))
                    .filter(any -> undone.count() + log.lackedBy(copy) >= lost));
  }

  private CompletableFuture<UndoneTransfers> read(UndoneTransfers undone, Unverified log) {
    Map<Long, long[]> page = undone.nextPage();
    return page.isEmpty()
        ? completedFuture(undone)
        : source
            .ledger()
            .transfers(page)
            .thenApplyAsync(this::counted, source.audit().scope())
            .thenComposeAsync(
                records -> {
                  undone.add(records, log::isVerified);
                  return read(undone, log);
                },
                source.slowWork());
  }

  private List<Transfer> counted(List<Transfer> records) {
    recordsRead += records.size();
    return records;
  }
}
