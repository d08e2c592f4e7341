package io.ledgerwatch.etcd;

import io.etcd.jetcd.api.CompactionRequest;
import io.etcd.jetcd.api.KVGrpc;
import io.grpc.Status;
import io.ledgerwatch.api.StoreException;

/** Compaction, which drops the old revisions of every key in the cluster. */
final class Compaction {
  static final String DENIAL =
      "etcd denies compaction to this user, though store.options.compact is set; recent releases"
          + " allow it only to the role root";

  /** Whether a run may compact. */
  enum Right {
    NOT_ASKED,
    DENIED,
    GRANTED
  }

  private Compaction() {}

  /** Asks for a revision that no cluster reaches, which changes nothing. */
  static Right right(EtcdWriter writer, boolean asked) {
    try {
      if (!asked) {
        return Right.NOT_ASKED;
      }
      upTo(writer, Long.MAX_VALUE, false);
      return Right.GRANTED;
    } catch (StoreException e) {
      if (!denied(e)) {
        throw e;
      }
      return Right.DENIED;
    }
  }

  /** With {@code wait}, returns only once the space is free. */
  static void upTo(EtcdWriter writer, long revision, boolean wait) {
    try {
      writer.call(
          KVGrpc.getCompactMethod(),
          CompactionRequest.newBuilder().setRevision(revision).setPhysical(wait).build(),
          EtcdConnection.SLOW);
    } catch (StoreException e) {
      if (EtcdConnection.code(e) != Status.Code.OUT_OF_RANGE) { // Done already, or not reached.
        throw e;
      }
    }
  }

  static boolean denied(StoreException failure) {
    return EtcdConnection.code(failure) == Status.Code.PERMISSION_DENIED;
  }
}
