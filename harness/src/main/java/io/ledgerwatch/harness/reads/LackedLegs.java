package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Follows fresh reads with no position that gave an account its balance from before an acknowledged
 * transfer. If the first member then has what that transfer left, only a later transfer and its
 * reverse explain the read, and the audit looks for them.
 */
final class LackedLegs {
  /** By then a member that is a little behind has caught up with the fresh read. */
  private static final Duration CATCHING_UP = Duration.ofSeconds(1);

  /** One that is wrong fails the run, so more would only cost the audit time. */
  private static final int MOST_OPEN = 8;

  /** A read that was sent after a moment and at a time. */
  record Lack(
      SuspicionBook.Moment before,
      List<String> sources,
      long sentAt,
      Row read,
      ReadDoubt.Slot receipt) {}

  private final Loop loop;
  private final CopyCalls member;
  private final SuspicionBook book;
  private final UnplacedReads unplaced;
  private final Set<String> raised = new HashSet<>();
  private int asking;
  private long askedAt;

  LackedLegs(UnplacedReads unplaced) {
    this.unplaced = unplaced;
    loop = unplaced.loop();
    book = unplaced.book();
    member = new CopyCalls(unplaced.store(), unplaced.store().copies().get(0));
  }

  /** A read may lack a leg from now on, so the audit must begin to keep history. */
  void expect() {
    if (unplaced.hasHistory()) {
      unplaced.announce();
    }
  }

  void follow(Lack lack) {
    if (unplaced.canBeJudged(lack.before)) {
      unplaced.announce();
      asking++;
      askedAt = loop.nanoTime();
      loop.schedule(CATCHING_UP, () -> readAgain(lack));
    }
  }

  /** Whether it may yet raise a suspicion, which nobody would judge after the close. */
  boolean isBusy() {
    return asking > 0 && !unplaced.isTooOld(askedAt);
  }

  List<String> sources(LatestRows read, int row) {
    return unplaced.sources(read, row);
  }

  SuspicionBook.Moment now() {
    return book.latest();
  }

  private void readAgain(Lack lack) {
    CompletableFuture<Rows> second = member.readNow(new long[] {lack.read.key()});
    loop.when(
        second.thenCompose(rows -> member.store().readLatest(new long[] {Heartbeat.KEY})),
        (marker, failure) -> {
          asking--;
          if (failure == null
              && marker.size() == 1
              && !unplaced.isTooOld(lack.sentAt)
              && Objects.equals(Text.of(second.join().values(), 0), lack.read.right())
              && hasRoom()) {
            raise(lack, Heartbeat.read(marker.values(), 0));
          }
        });
  }

  private boolean hasRoom() {
    raised.retainAll(book.all().open().stream().map(Suspicion::name).toList());
    return raised.size() < MOST_OPEN;
  }

  private void raise(Lack lack, Heartbeat now) {
    Heartbeat since = new Heartbeat(0, 0, lack.before.verified());
    ReadDoubt doubt =
        new ReadDoubt(WrongReads.one(null, lack.read), since, now, lack.receipt, true);
    long after = now.ordinal() + BalanceChanges.HEARTBEATS_AHEAD;
    Question question =
        new Question.UnlessAnyWentBack(
            UnplacedReads.of(lack.sources, lack.before).tails(),
            after,
            new Question.NextHeartbeat(doubt, after));
    raised.add(book.raise(null, question).name());
  }
}
