package io.ledgerwatch.harness.lead;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.borrowed.TransferColumns;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ForkWatchTest {
  private static final long STREAM = Streams.id(0, 1);

  /** Transfers 0 to 3 of one stream. The middle two share a position. */
  private static final TransferColumns HISTORY =
      new TransferColumns(
          longs(10, 20, 20, 30),
          longs(slot(0), slot(1), slot(2), slot(3)),
          longs(0, 1, 2, 3),
          longs(0, 0, 0, 0),
          new BitSet());

  @Test
  void aSnapshotThatIsAPrefixOfTheHistoryIsNoFork() {
    assertThat(ForkWatch.fork(HISTORY, holding())).isEmpty();
    assertThat(ForkWatch.fork(HISTORY, holding(0, 2))).isEmpty();
    assertThat(ForkWatch.fork(HISTORY, holding(0, 1, 2, 3))).isEmpty();
  }

  @Test
  void aSnapshotWithALaterTransferAndWithoutAnEarlierOneIsAFork() {
    ForkWatch.Fork fork = ForkWatch.fork(HISTORY, holding(0, 1, 3)).orElseThrow();

    assertThat(List.of(fork.earlierAt(), fork.laterAt())).containsExactly(20L, 30L);
    assertThat(fork.earlier()).endsWith("-2");
  }

  private static long slot(long sequence) {
    return Streams.slotKey(STREAM, sequence, Streams.MIN_SLOTS);
  }

  private static Longs longs(long... values) {
    Longs all = new Longs(values.length);
    LongStream.of(values).forEach(all::add);
    return all;
  }

  private static Rows holding(long... sequences) {
    Rows rows = new Rows(0, 4);
    LongStream.of(sequences)
        .forEach(one -> rows.add(slot(one), (one + " 1 2 5").getBytes(US_ASCII)));
    return rows;
  }
}
