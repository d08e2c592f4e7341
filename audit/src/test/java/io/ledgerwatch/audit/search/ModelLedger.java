package io.ledgerwatch.audit.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The intent log in memory. */
final class ModelLedger implements Ledger {
  final Map<Long, List<Transfer>> streams = new HashMap<>();
  boolean inReach = true;
  private final long hashKey;
  private final Map<Long, Long> trimmedBelow = new HashMap<>();
  private long trimmedThrough;

  ModelLedger(Bank bank) {
    hashKey = Hash.key(bank.seed());
  }

  void add(Transfer transfer) {
    streams.computeIfAbsent(transfer.stream(), stream -> new ArrayList<>()).add(transfer);
  }

  /** Drops every record, as the log does with those that were verified. */
  void trim() {
    for (List<Transfer> transfers : streams.values()) {
      for (Transfer one : transfers) {
        trimmedBelow.merge(one.stream(), one.sequence() + 1, Math::max);
        trimmedThrough = Math.max(trimmedThrough, one.version());
      }
      transfers.clear();
    }
  }

  @Override
  public CompletableFuture<Tallies> tally(long after, long through) {
    Map<Long, StreamTally> tallies = new HashMap<>();
    streams.forEach(
        (stream, transfers) -> {
          Tally.Builder tally = new Tally.Builder();
          transfers.stream()
              .filter(one -> committedIn(one, after, through))
              .forEach(one -> tally.add(one.amount(), one.receipt().hash(hashKey, one.version())));
          tallies.put(stream, new StreamTally(tally.build(), true));
        });
    return completedFuture(inReach ? new Tallies(true, tallies) : new Tallies(false, Map.of()));
  }

  @Override
  public CompletableFuture<List<Excerpt>> excerpts(
      long after, long through, Map<Long, long[]> asked) {
    List<Excerpt> excerpts = new ArrayList<>();
    asked.forEach(
        (stream, sequences) -> {
          Set<Long> wanted = LongStream.of(sequences).boxed().collect(Collectors.toSet());
          if (inReach && streams.containsKey(stream)) {
            List<Transfer> transfers =
                streams.get(stream).stream()
                    .filter(
                        one -> committedIn(one, after, through) || wanted.contains(one.sequence()))
                    .toList();
            excerpts.add(
                new Excerpt(
                    stream,
                    after >= trimmedThrough,
                    trimmedBelow.getOrDefault(stream, 0L),
                    transfers));
          }
        });
    return completedFuture(excerpts);
  }

  private static boolean committedIn(Transfer one, long after, long through) {
    return one.outcome() == Outcome.COMMITTED && one.version() > after && one.version() <= through;
  }
}
