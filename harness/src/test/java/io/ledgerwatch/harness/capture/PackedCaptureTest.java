package io.ledgerwatch.harness.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.judge.Text;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedCaptureTest {
  private static final List<String> VALUES =
      Arrays.asList(
          "0",
          "1",
          "100",
          "101",
          "007",
          "-5",
          "",
          "95 and 100",
          null,
          "" + Long.MAX_VALUE,
          "" + (Long.MAX_VALUE - 1));

  @Test
  void anyRowsComeBackAsTheyCameAlsoTwiceOrOutOfOrder() {
    SplittableRandom random = new SplittableRandom(1);
    Capture capture = new Capture();
    long key = 1000;
    for (int page = 0; page < 20; page++) {
      Rows rows = new Rows(9, 0);
      for (int i = random.nextInt(200); i > 0; i--) {
        key += random.nextInt(5) == 0 ? random.nextInt(-2, 4) : 1;
        String value = VALUES.get(random.nextInt(VALUES.size()));
        rows.add(key, value == null ? null : value.getBytes(UTF_8));
      }
      capture.rows().add(rows);
    }

    for (KeyRange range : List.of(KeyRange.ALL, new KeyRange(1200, 1500))) {
      Rows back = new PackedCapture(capture, (page, balances) -> {}).including(range).rowsIn(range);
      assertThat(lines(back)).isNotEmpty().isEqualTo(lines(capture.rowsIn(range)));
      assertThat(back.version()).isEqualTo(9);
    }
  }

  @Test
  void aBalanceNearItsNeighboursTakesOneByte() {
    Rows rows = new Rows(9, 0);
    for (long key = 0; key < 10_000; key++) {
      rows.add(7_000_000 + key, Long.toString(1_000_000 + key % 50).getBytes(UTF_8));
    }

    assertThat(
            new PackedCapture(new Capture(List.of(rows), List.of()), (page, balances) -> {})
                .bytes())
        .isLessThan(10_030);
  }

  private static List<String> lines(Rows rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(i -> rows.keys().get(i) + " " + Text.of(rows.values(), i))
        .toList();
  }
}
