package io.ledgerwatch.harness.capture;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EqualHistoriesTest {
  private static final String ROWS = "5,1,10,12;6,2,7,-";

  private final EqualHistories histories = new EqualHistories();
  private final List<String> tallied = new ArrayList<>();

  @Test
  void anEqualAnswerSharesTheFirstOnesTallyAndRows() {
    assertThat(read("a", ROWS)).isEqualTo(read("b", ROWS));
    assertThat(tallied).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5,1,10,12",
        "4,1,10,12;6,2,7,-",
        "5,1,10,12;6,3,7,-",
        "5,1,10,12;6,2,8,-",
        "5,1,10,13;6,2,7,-",
        "5,1,1,12;6,2,07,-",
        "5,1,10,12;6,2,7,",
        ROWS + "|7,1,12,13"
      })
  void anyOtherIsTalliedItself(String rows) {
    assertThat(read("a", ROWS)).isNotEqualTo(read("b", rows));
    assertThat(tallied).containsExactly("a", "b");
  }

  /** Pages of changes, each a version, a key, and the values before and after. */
  private Captures.Reading read(String copy, String pages) {
    Capture answer = new Capture();
    for (String rows : pages.split("\\|", -1)) {
      Changes page = new Changes(0);
      for (String row : rows.split(";", -1)) {
        String[] its = row.split(",", -1);
        page.add(Long.parseLong(its[0]), Long.parseLong(its[1]), value(its[2]), value(its[3]));
      }
      answer.changes().add(page);
    }
    return histories
        .of(
            Piece.history(copy, KeyRange.ALL, 0, 9),
            answer,
            () -> {
              tallied.add(copy);
              return PieceTally.ZERO;
            })
        .join();
  }

  private static byte[] value(String text) {
    return text.equals("-") ? null : text.getBytes(US_ASCII);
  }
}
