package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.WrongReads.Row;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowSampleTest {
  @Test
  void eachListedRowIsReadOnceAndMustHoldItsLastValue() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      List<Changes> pages = new ArrayList<>();
      Map<Long, byte[]> last = new LinkedHashMap<>();
      long version = 0;
      for (int p = random.nextInt(3); p >= 0; p--) {
        Changes page = new Changes(4);
        for (int i = random.nextInt(20); i >= 0; i--) {
          long key = random.nextLong(1 + round);
          byte[] value = random.nextInt(8) == 0 ? null : Decimal.bytes(++version);
          page.add(version, key, null, value);
          last.remove(key);
          last.put(key, value);
        }
        pages.add(page);
      }
      long damaged = List.copyOf(last.keySet()).get(random.nextInt(last.size()));
      Values right = new Values(4);
      Values wrong = new Values(4);
      last.values().forEach(right::add);
      last.forEach((key, value) -> wrong.add(key == damaged ? new byte[0] : value));

      RowSample sample = RowSample.after(pages, 0, version);

      assertThat(sample.keys()).containsExactly(last.keySet().toArray(Long[]::new));
      assertThat(sample.firstWrong(right)).isEmpty();
      assertThat(sample.firstWrong(wrong)).map(Row::key).contains(damaged);
    }
  }
}
