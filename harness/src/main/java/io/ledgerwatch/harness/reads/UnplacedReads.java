package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.wire.Loop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** What the audit needs if it is to judge, by history, a worker's read that has no position. */
record UnplacedReads(Loop loop, Store store, SuspicionBook book, List<String> members) {
  /** The close does not wait for longer, and nor does the audit's history unless it is asked to. */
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
        && hasHistory();
  }

  boolean hasHistory() {
    return members.stream().anyMatch(one -> store.kind(one).history() != CopyKind.History.NONE);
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

  /** The members that may have given a row: the one that the read names, or else all. */
  List<String> sources(LatestRows read, int row) {
    int source = WorkerReads.source(read, row);
    return source == WorkerReads.UNKNOWN_SOURCE ? members : behind(store.copies().get(source));
  }

  /** The members whose failover may take back what a copy shows. */
  List<String> behind(String copy) {
    return members.contains(copy) ? List.of(copy) : members;
  }

  /** A moment with the tokens of these members alone, since no other's crash explains a read. */
  static SuspicionBook.Moment of(Collection<String> sources, SuspicionBook.Moment moment) {
    Map<String, String> tails = new TreeMap<>();
    sources.forEach(one -> tails.put(one, moment.tails().getOrDefault(one, "")));
    return new SuspicionBook.Moment(moment.verified(), moment.window(), tails);
  }
}
