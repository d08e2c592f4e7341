package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.Arrays;

/**
 * What the store said to consecutive transfers of one stream.
 *
 * @param codes for each, {@link #UNKNOWN}, {@link #ABORTED}, or else the position of its commit,
 *     which is 0 if the reply had no exact one
 */
@SuppressWarnings("ArrayRecordComponent") // The column is never changed or compared.
record StreamReplies(long stream, long first, long[] codes) {
  static final long UNKNOWN = -1;
  static final long ABORTED = -2;

  static long code(Commits answers, int transaction) {
    return switch (answers.status(transaction)) {
      case COMMITTED -> Math.max(0, answers.version(transaction));
      case COMMITTED_BY -> 0;
      case REFUSED -> ABORTED;
      case UNKNOWN -> UNKNOWN;
    };
  }

  int size() {
    return codes.length;
  }

  Outcome outcome(int i) {
    if (codes[i] >= 0) {
      return Outcome.COMMITTED;
    }
    return codes[i] == ABORTED ? Outcome.ABORTED : Outcome.UNKNOWN;
  }

  boolean hasCommit() {
    return Arrays.stream(codes).anyMatch(code -> code >= 0);
  }

  long position(int i) {
    return Math.max(0, codes[i]);
  }

  Transfer transfer(int i, Receipt intent) {
    return Transfer.of(stream, intent, outcome(i), position(i), false);
  }

  /** Each reply is 0 (a commit, followed by its distance from the last one), 1 or 2. */
  void write(Out out) {
    out.unsigned(stream).unsigned(first).unsigned(codes.length);
    long last = 0;
    for (long code : codes) {
      if (code < 0) {
        out.unsigned(-code);
      } else {
        out.unsigned(0).signed(code - last);
        last = code;
      }
    }
  }

  static StreamReplies read(In in) {
    long stream = in.unsigned();
    long first = in.unsigned();
    long[] codes = new long[in.count()];
    long last = 0;
    for (int i = 0; i < codes.length; i++) {
      codes[i] = -in.unsigned();
      if (codes[i] == 0) {
        last += in.signed();
        codes[i] = last;
      }
    }
    return new StreamReplies(stream, first, codes);
  }
}
