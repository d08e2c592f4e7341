package io.ledgerwatch.harness.capture;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EqualAnswersTest {
  private static final String ROWS = "5,1,10,12;6,2,7,-";

  private final EqualAnswers histories = new EqualAnswers();
  private final List<String> tallied = new ArrayList<>();

  @Test
  void anEqualAnswerSharesTheFirstOnesTallyAndRows() {
    assertThat(read("a", ROWS)).isEqualTo(read("b", ROWS));
    assertThat(tallied).containsExactly("a");
  }

  @Test
  void whereThePagesEndMakesNoDifference() {
    assertThat(read("a", ROWS)).isEqualTo(read("b", ROWS.replace(';', '|')));
    assertThat(scan("c", "1,10;2,-|3,7")).isEqualTo(scan("d", "1,10|2,-;3,7"));
    assertThat(tallied).containsExactly("a", "c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1,10|2,-", "1,10|2,;3,7", "1,10|2,-;4,7", "1,10|2,-;3,8", "1,1|2,-;3,07"})
  void aSnapshotThatDiffersInAnyByteIsTalliedItself(String rows) {
    assertThat(scan("a", "1,10;2,-|3,7")).isNotEqualTo(scan("b", rows));
    assertThat(tallied).containsExactly("a", "b");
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
              return new EqualAnswers.Tallied(PieceTally.ZERO, null);
            })
        .join();
  }

  /** Pages of rows, each a key and a value. */
  private Captures.Reading scan(String copy, String pages) {
    Capture answer = new Capture();
    for (String rows : pages.split("\\|", -1)) {
      Rows page = new Rows(9, 0);
      for (String row : rows.split(";", -1)) {
        String[] its = row.split(",", -1);
        page.add(Long.parseLong(its[0]), value(its[1]));
      }
      answer.rows().add(page);
    }
    return histories
        .of(
            Piece.snapshot(copy, KeyRange.ALL, 9),
            answer,
            () -> {
              tallied.add(copy);
              return new EqualAnswers.Tallied(
                  PieceTally.ZERO, new PackedCapture(answer, (page, balances) -> {}));
            })
        .join();
  }

  private static byte[] value(String text) {
    return text.equals("-") ? null : text.getBytes(US_ASCII);
  }
}
