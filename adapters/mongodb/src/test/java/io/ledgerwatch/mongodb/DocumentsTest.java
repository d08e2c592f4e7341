package io.ledgerwatch.mongodb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"0", "-4", "007", "-0", "", "9 1 2 3", "99999999999999999999", "\u00ff\0", "$gt"})
  void anyValueComesBackAsItWasWritten(String text) {
    byte[] value = text.getBytes(ISO_8859_1);
    assertThat(Documents.value(Documents.of("account/0000000001", value))).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "value: '100'",
        "value: 100.5",
        "value: NumberDecimal('100.01')",
        "value: NaN",
        "value: 1e30",
        "value: 100, note: 1",
        "balance: 100"
      })
  void anEditThatKeepsTheNumberStillShows(String fields) {
    assertThat(Documents.value(BsonDocument.parse("{_id: 'a', " + fields + "}")))
        .asString(ISO_8859_1)
        .startsWith("{");
  }

  @ParameterizedTest
  @CsvSource({
    "100.0, 100",
    "NumberDecimal(\"100.0000\"), 100",
    "NumberDecimal(\"1E+2\"), 100",
    "NumberDecimal(\"-0.00\"), 0"
  })
  void aWholeNumberOfAnyTypeIsABalance(String number, String balance) {
    assertThat(Documents.value(BsonDocument.parse("{_id: 'a', value: " + number + "}")))
        .asString(ISO_8859_1)
        .isEqualTo(balance);
  }
}
