package io.ledgerwatch.etcd;

import com.google.common.collect.Lists;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.TxnRequest;
import io.grpc.Status;
import io.ledgerwatch.api.StoreException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Keeps to a member's {@code --max-txn-ops}, which it shows only by refusing a transaction. */
final class TxnLimit {
  private final AtomicInteger size = new AtomicInteger(EtcdWriter.MAX_NAMES);

  /** Has these sent in parts, and again in smaller ones if refused. It must be safe to repeat. */
  <T, R> R inParts(List<T> operations, Function<List<List<T>>, R> send) {
    while (true) {
      int tried = size.get();
      try {
        return send.apply(Lists.partition(operations, tried));
      } catch (StoreException e) {
        if (tried == 1 || !passed(Status.fromThrowable(e))) {
          throw e;
        }
        size.compareAndSet(tried, tried / 2);
      }
    }
  }

  /**
   * Refuses a member that could not take a transfer of so many rows, which cannot be split. One
   * that does not answer is let be.
   */
  static void requireEnough(EtcdConnection member, int rows) {
    // It never runs: etcd counts the comparisons, and then rejects them for having no key.
    TxnRequest probe =
        TxnRequest.newBuilder()
            .addAllCompare(Collections.nCopies(rows, Compare.getDefaultInstance()))
            .build();
    try {
      member.call(KVGrpc.getTxnMethod(), probe, EtcdConnection.QUICK);
    } catch (StoreException e) {
      if (passed(Status.fromThrowable(e))) {
        throw new IllegalArgumentException(
            member
                + " allows too few operations for a transfer; start it with --max-txn-ops of at least "
                + rows,
            e);
      }
    }
  }

  /** The code is shared with other refusals, so etcd's own client goes by the text too. */
  static boolean passed(Status status) {
    return status.getCode() == Status.Code.INVALID_ARGUMENT
        && "etcdserver: too many operations in txn request".equals(status.getDescription());
  }
}
