package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.wire.Loop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** What the audit needs if it is to judge, by history, a worker's read that has no position. */
record UnplacedReads(Loop loop, Store store, SuspicionBook book, List<String> members) {
  /** The close and the audit's history do not wait for longer. */
  private static final long OLDEST_NANOS = TimeUnit.SECONDS.toNanos(5);

  UnplacedReads(Loop loop, Store store, SuspicionBook book) {
    this(
        loop,
        store,
        book,
        store.copies().stream().filter(copy -> !store.kind(copy).downstream()).toList());
  }

  /** A failover may take a transfer out of history, and only the tail tokens tell of one. */
  boolean canBeJudged(SuspicionBook.Moment before) {
    return members.stream().noneMatch(one -> before.tails().getOrDefault(one, "").isEmpty())
        && members.stream().anyMatch(one -> store.kind(one).history() != CopyKind.History.NONE);
  }

  boolean isTooOld(long sentAt) {
    return loop.nanoTime() - sentAt >= OLDEST_NANOS;
  }

  /** Of a store whose copies all read the past, the audit would keep no verified history. */
  void announce() {
    if (store.kind(store.copies().get(0)).oldReads() && !book.all().expectUnplacedReads()) {
      book.adopt(Suspicions.UNPLACED);
    }
  }

  SuspicionBook.Moment ofTheMembers(SuspicionBook.Moment moment) {
    Map<String, String> tails = new TreeMap<>(moment.tails());
    tails.keySet().retainAll(members);
    return new SuspicionBook.Moment(moment.verified(), moment.window(), tails);
  }
}
