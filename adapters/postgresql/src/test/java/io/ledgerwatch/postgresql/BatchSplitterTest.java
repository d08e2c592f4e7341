package io.ledgerwatch.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Transactions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchSplitterTest {
  @Test
  void everyTransactionRunsOnceAndBehindThoseThatItIsChainedTo() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int accounts = 2 + random.nextInt(400);
      Transactions batch = new Transactions(100);
      Map<Long, Integer> lastWrite = new HashMap<>();
      for (int t = 0; t < 50; t++) {
        for (long key : random.longs(0, accounts).distinct().limit(2).toArray()) {
          Integer earlier = lastWrite.put(key, batch.keys().size());
          if (earlier == null) {
            Bank.write(batch, key, "1", "2");
          } else {
            batch.chain(earlier, new byte[] {'3'}, 1);
          }
        }
        batch.end();
      }
      List<List<Integer>> groups = BatchSplitter.of(batch, 8);

      assertThat(groups.stream().flatMap(List::stream).sorted())
          .isEqualTo(IntStream.range(0, 50).boxed().toList());
      Map<Long, List<Integer>> groupOfKey = new HashMap<>();
      for (List<Integer> group : groups) {
        assertThat(group).isSorted();
        for (int t : group) {
          for (int w = batch.firstWrite(t); w < batch.endWrite(t); w++) {
            assertThat(groupOfKey.computeIfAbsent(batch.keys().get(w), key -> group))
                .isSameAs(group);
          }
        }
      }
    }
  }

  @Test
  void rivalsThatAreNotChainedRunSideBySide() {
    Transactions batch = new Transactions(4);
    for (int t = 0; t < 4; t++) {
      Bank.write(batch, 7, "1", "2");
      batch.end();
    }
    assertThat(BatchSplitter.of(batch, 2)).containsExactly(List.of(0, 1), List.of(2, 3));
  }
}
