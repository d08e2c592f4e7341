package io.ledgerwatch.harness.log.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Closure;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosureSumsTest {
  private static final long STREAM = Streams.id(0, 1);

  @Test
  void aClosureIsGoneThroughOnceAndAgainWhenItChanges() {
    Transfer settled = new Transfer(STREAM, 7, 0, 1, 1, Outcome.ABORTED, 0, true);
    Closure sealed = Closure.of(STREAM, 1000, List.of(settled));
    ClosureSums sums = new ClosureSums();
    ClosureSums.Sum first = sums.of(List.of(sealed)).get(0);

    assertThat(first.awaited().transfers()).containsExactly(settled);
    assertThat(sums.of(List.of(sealed)).get(0)).isSameAs(first);

    Transfer told = new Transfer(STREAM, 7, 0, 1, 1, Outcome.COMMITTED, 50, false);
    ClosureSums.Sum answered = sums.of(List.of(sealed.withReplies(List.of(told), 8, true))).get(0);

    assertThat(answered.awaited()).isNull();
    assertThat(answered.answeredLate()).isEqualTo(1);
    assertThat(answered.disputes()).hasSize(1);
  }
}
