package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Streams;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KnownAbortsTest {
  private static final long STREAM = Streams.id(0, 1);

  @Test
  void onePageOfOutcomesServesManyWindowsAndOnlyItsFirmAbortsAreLeftOut() {
    byte[] states = new byte[4000];
    Arrays.fill(states, IntentLogReader.Outcomes.ABORTED);
    states[7] = IntentLogReader.Outcomes.ACKNOWLEDGED;
    IntentLogReader.Outcomes stream =
        new IntentLogReader.Outcomes(STREAM, 2, 3998, false, states, new long[4000], new int[4000]);
    AtomicInteger pages = new AtomicInteger();
    IntentLogReader log =
        (IntentLogReader)
            Proxy.newProxyInstance(
                IntentLogReader.class.getClassLoader(),
                new Class<?>[] {IntentLogReader.class},
                (self, outcomes, from) -> {
                  pages.incrementAndGet();
                  return completedFuture(new IntentLogReader.Page(true, List.of(stream)));
                });
    KnownAborts aborts = new KnownAborts(log);

    assertThat(left(aborts, 0, 2000)).containsExactly(0L, 1L, 9L);
    assertThat(left(aborts, 2000, 4000)).containsExactly(3998L, 3999L);
    assertThat(pages).hasValue(1);
  }

  private static List<Long> left(KnownAborts aborts, long from, long to) {
    List<TransferColumns.Id> ids =
        LongStream.range(from, to)
            .mapToObj(number -> new TransferColumns.Id(Streams.slotKey(STREAM, number, 64), number))
            .toList();
    return aborts.without(ids).join().stream().map(TransferColumns.Id::sequence).toList();
  }
}
