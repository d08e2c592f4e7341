package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.times;
import static org.mockito.Mockito.verify;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.sim.engine.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListsTest {
  @ParameterizedTest
  @CsvSource({"13, 0", "12, 1"})
  void aRepeatThatWritesItsPayerIsSuspectedOnlyIfTheBalanceChanges(String left, int suspicions) {
    Changes page = new Changes(2);
    page.add(429, 61, "13".getBytes(US_ASCII), left.getBytes(US_ASCII));
    page.add(429, Streams.slotKey(1, 92, 8), null, "92 61 23 0 5".getBytes(US_ASCII));
    Store store = mock(Store.class);
    when(store.kind("a")).thenReturn(CopyKind.MEMBER);
    Suspects suspects = mock(Suspects.class);

    new Lists(new CopyCalls(store, "a"), new World(1).start("auditor-1"), suspects)
        .check(List.of(List.of(page)), 414, 462, CopyState.UNKNOWN, true);

    verify(suspects, times(suspicions)).suspect(any());
  }
}
