package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Judges the balances of fresh reads with no position, on a store whose members list no changes.
 * Each must be found by a {@link PastSearch} of a member that may have given it. A search does not
 * meet every position, so a balance that it lacks only bars a pass.
 */
final class UnlistedBalances {
  /** A search does not reach back to a read that is older than this. */
  private static final long LONGEST_READ_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The load waits while more searches than this are under way. */
  private static final int MOST_AT_ONCE = 16;

  private final UnplacedReads unplaced;
  private final Loop loop;
  private int searching;
  private long askedAt;
  private long leftOut;
  private String raised = "";

  UnlistedBalances(UnplacedReads unplaced) {
    this.unplaced = unplaced;
    loop = unplaced.loop();
  }

  void take(WorkerReads.Sent sent, Set<String> sources, List<Row> balances) {
    // One that is open bars a pass, unless a failover excuses these too.
    if (balances.isEmpty()
        || unplaced.book().all().open().stream().anyMatch(one -> one.name().equals(raised))) {
      return;
    }
    List<Row> left = new ArrayList<>(balances);
    searching++;
    askedAt = loop.nanoTime();
    loop.when(
        Futures.all(sources.stream().map(one -> search(one, sent, left)).toList()),
        (whole, failure) -> {
          searching--;
          if (failure != null || whole.contains(false)) {
            leftOut += left.size();
          } else if (!left.isEmpty()) {
            Map<String, String> tails = UnplacedReads.of(sources, sent.before()).knownTails();
            Question stays = new Question.Unanswerable(left.get(0));
            raised =
                unplaced.book().raise(null, new Question.UnlessAnyWentBack(tails, 0, stays)).name();
          }
        });
  }

  boolean isBusy() {
    return searching > 0 && !unplaced.isTooOld(askedAt);
  }

  boolean isBehind() {
    return searching > MOST_AT_ONCE && !unplaced.isTooOld(askedAt);
  }

  /** Those that were not found, where a member that may have given them could not be searched. */
  long leftOut() {
    return leftOut;
  }

  /** Says whether the member has answered for all the time of the read. */
  private CompletableFuture<Boolean> search(String name, WorkerReads.Sent sent, List<Row> left) {
    CopyCalls member = new CopyCalls(unplaced.store(), name);
    return member
        .newest()
        .thenComposeAsync(
            newest -> {
              boolean inTime = loop.nanoTime() - sent.at() < LONGEST_READ_NANOS;
              return PastSearch.search(member, loop, newest, left).thenApply(done -> inTime);
            },
            loop)
        .exceptionally(away -> false);
  }
}
