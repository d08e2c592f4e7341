package io.ledgerwatch.harness.worker;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.log.IntentLog;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.wire.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the log the replies of each stream that its writer could not close, and an earlier
 * process's marks.
 */
final class HandIns {
  private final Workload workload;
  private final Loop loop;
  private final IntentLog log;
  private final ReplyBook book;

  private int pending;

  /** Starts with the streams that an earlier process left in the book. */
  HandIns(Workload workload, Loop loop, IntentLog log, ReplyBook book) {
    this.workload = workload;
    this.loop = loop;
    this.log = log;
    this.book = book;
    book.streams().forEach(this::handIn);
  }

  /** Whether the log may still lack replies of a stream that is over. */
  boolean arePending() {
    return pending > 0;
  }

  /** The last acknowledged commit of each stream in the book. */
  List<Transfer> marks() {
    return book.streams().stream()
        .flatMap(stream -> book.testimony(stream, workload).mark())
        .toList();
  }

  /** Hands in the replies of a stream that is over, if its closing fails. */
  void unlessClosed(long stint, CompletableFuture<Void> closing) {
    pending++;
    loop.when(
        closing,
        (closed, failure) -> {
          pending--;
          if (failure == null) {
            book.forget(stint);
          } else {
            handIn(Stint.streamOf(stint));
          }
        });
  }

  private void handIn(long stream) {
    Testimony known = book.testimony(stream, workload);

    pending++;
    loop.when(
        log.handIn(known.stint(), known.told(), known.wholeBelow()),
        (taken, failure) -> {
          if (failure != null) {
            throw new IllegalStateException("the log refused replies", failure);
          }
          pending--;

          book.forget(known.stint());
        });
  }
}
