package io.ledgerwatch.harness.log.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Encoder;
import io.ledgerwatch.harness.log.format.Stint;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream whose writer was lost with many transfers open, which have all been settled. */
class StreamViewTest {
  private static final long STREAM = Streams.id(0, 1);
  private static final int OPEN = 1000;

  private final StreamView view = new StreamView(STREAM, 1, 0);
  private final Encoder encoder = new Encoder();
  private final CountingMap settlements = new CountingMap();

  private static final class CountingMap extends TreeMap<Long, Transfer> {
    private static final long serialVersionUID = 1;

    int looks;

    @Override
    public Transfer get(Object sequence) {
      looks++;
      return super.get(sequence);
    }

    @Override
    public Collection<Transfer> values() {
      looks += size();
      return super.values();
    }
  }

  @BeforeEach
  void settle() {
    for (long sequence = 0; sequence < OPEN; sequence++) {
      Receipt intent = new Receipt(sequence, 1, 2, 3);
      encoder.intent(intent);
      settlements.put(sequence, Transfer.of(STREAM, intent, Outcome.ABORTED, 0, true));
    }
    view.records().append(encoder.take());
    view.setClosure(
        new Closure(STREAM, Stint.FIRST, view.length(), settlements, Map.of(), 0, null));
  }

  /** What a log node asks of each stream in every tick, and for every listing. */
  private void ask() {
    assertThat(view.closed()).isTrue();
    assertThat(view.counts()).isEqualTo(new Counts(0, OPEN, 0, OPEN));
    assertThat(view.firstUnknown()).isEqualTo(OPEN);
    assertThat(view.outcomes(OPEN, 100).states()).isEmpty();
    assertThat(view.loggedDespite(view.closure().merge(view.closure()))).isEmpty();
  }

  @Test
  void itsSettlementsAreNotGoneThroughAgainWhileNothingChanges() {
    ask();
    settlements.looks = 0;
    ask();

    assertThat(settlements.looks).isZero();
  }

  @Test
  void aLaterRecordCounts() {
    ask();
    encoder.outcome(7, Outcome.COMMITTED, 50);
    view.records().append(encoder.take());

    assertThat(view.counts().committed()).isOne();
    assertThat(view.loggedDespite(view.closure()))
        .extracting(Transfer::sequence)
        .containsExactly(7L);
  }

  @Test
  void aLaterReplyCounts() {
    ask();
    Transfer told = Transfer.of(STREAM, new Receipt(7, 1, 2, 3), Outcome.COMMITTED, 50, false);
    view.setClosure(view.closure().withReplies(List.of(told), OPEN, true));

    assertThat(view.counts().committed()).isOne();
  }
}
