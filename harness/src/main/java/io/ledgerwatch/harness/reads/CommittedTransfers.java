package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.TransferId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The transfers that one batch committed, at about a bit each. A worker node keeps them until every
 * copy has shown them, and a copy may be hours behind.
 */
final class CommittedTransfers {
  private record Part(long stream, long first, BitSet committed) {}

  private final List<Part> parts = new ArrayList<>(1);
  private int size;

  /** A stream's transfers must come in the order of their sequence numbers. */
  void add(long stream, long sequence) {
    if (parts.isEmpty() || parts.get(parts.size() - 1).stream != stream) {
      parts.add(new Part(stream, sequence, new BitSet()));
    }
    Part last = parts.get(parts.size() - 1);
    last.committed.set(Math.toIntExact(sequence - last.first));
    size++;
  }

  int size() {
    return size;
  }

  /** In the order in which they were added. */
  List<TransferId> all() {
    List<TransferId> all = new ArrayList<>(size);
    for (Part part : parts) {
      part.committed.stream()
          .forEach(bit -> all.add(new TransferId(part.stream, part.first + bit)));
    }
    return all;
  }
}
