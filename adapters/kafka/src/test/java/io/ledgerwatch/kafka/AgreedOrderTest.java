package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AgreedOrderTest {
  private static final int COMMITS = 2000;

  /**
   * Every fourth is a heartbeat. One number is left out, a block runs out, and a primary returns.
   */
  private static long number(long nth) {
    return nth + (nth < 100 ? 1 : 2) + (nth >= 700 && nth < 1300 ? 3_000_000 : 0);
  }

  @Test
  void commitsReturnToTheGroupsOrderWhereverAReaderStartsAgain() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      List<Integer> logged = new ArrayList<>(IntStream.range(0, COMMITS).boxed().toList());
      for (int from = 8; from + 6 < COMMITS; from += 6) {
        Collections.shuffle(logged.subList(from, from + 6), random);
      }
      List<String> expected =
          IntStream.range(0, COMMITS).mapToObj(nth -> nth + " at " + (nth + 1)).toList();
      assertThat(read(new AgreedOrder(""), logged, 0, COMMITS)).isEqualTo(expected);

      AgreedOrder killed = new AgreedOrder("");
      int end = random.nextInt(400, 1800);
      read(killed, logged, 0, end);
      String text = killed.bookmark("" + end);
      int bookmark = Integer.parseInt(text.lines().findFirst().orElseThrow());
      assertThat(bookmark).isBetween(end - 200, end);
      assertThat(read(new AgreedOrder(text), logged, bookmark, COMMITS))
          .isEqualTo(expected.subList(bookmark, COMMITS));
    }
  }

  private static List<String> read(AgreedOrder order, List<Integer> logged, int from, int to) {
    Changes out = new Changes(0);
    for (int at = from; at < to; at++) {
      int nth = logged.get(at);
      Changes rows = new Changes(1);
      rows.add(at + 1L, nth % 4 == 3 ? Lane.HEARTBEAT : 7, null, ("" + nth).getBytes(UTF_8));
      order.add(SourceCommit.ofGtid("a-b:" + number(nth), 0), at + 1L, rows, out);
      order.bookmark("" + (at + 1));
    }
    return IntStream.range(0, out.size())
        .mapToObj(i -> new String(out.after().get(i), UTF_8) + " at " + out.versions().get(i))
        .toList();
  }
}
