package io.ledgerwatch.harness.log.search;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Cursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds transfers of one stream by their sequence numbers. */
final class TransferSearch extends Search {
  private final long[] sequences;
  private final List<Transfer> transfers = new ArrayList<>();

  TransferSearch(long stream, long[] sequences) {
    super(stream);
    this.sequences = Arrays.stream(sequences).sorted().toArray();
  }

  List<Transfer> transfers() {
    return transfers;
  }

  @Override
  boolean wants(Cursor from, Cursor to) {
    int at = Arrays.binarySearch(sequences, from.firstOpen());
    int first = at >= 0 ? at : -at - 1;
    return first < sequences.length && sequences[first] < to.nextSequence();
  }

  @Override
  void found(Transfer transfer) {
    if (Arrays.binarySearch(sequences, transfer.sequence()) >= 0) {
      transfers.add(transfer);
    }
  }
}
