package io.ledgerwatch.postgresql.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Row 0 has been written lately, and row 1 has not. */
class RewrittenTableTest {
  private final RewrittenTable table = new RewrittenTable();

  @BeforeEach
  void write() {
    table.write(new DecodedLine(null, row(0, 5)));
  }

  @Test
  void whatARewriteDidUnlistedIsTakenBackUnlisted() {
    assertThat(rewrite(6, 6)).containsExactly(0L);
    assertThat(rewrite(5, 5)).containsExactly(0L);
  }

  @Test
  void ifNothingOfTheFirstWasListedTheSecondIsListedWhole() {
    assertThat(rewrite(5, 6)).isEmpty();
    assertThat(rewrite(5, 5)).containsExactly(1L);
  }

  private List<Long> rewrite(int busy, int idle) {
    table.rewrite(row(0, busy));
    table.rewrite(row(1, idle));
    Changes changes = new Changes(2);
    table.commit(changes);
    return IntStream.range(0, changes.size()).mapToObj(changes.keys()::get).toList();
  }

  private static DecodedLine.Row row(long key, int value) {
    return new DecodedLine.Row(key, new byte[] {(byte) value});
  }
}
