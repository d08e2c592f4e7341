package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.sql.SqlTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DebeziumJsonTest {
  private static final String ROW =
      "{'before':null,'after':{'id':7,'note':{'id':1},'balance':%s},'source':{'ts_ms':5,'txId':9,'lsn':3},'transaction':{'data_collection_order':1},'op':'c'}";

  private final DebeziumJson json = new DebeziumJson(FakeConnector.OPTIONS);

  @Test
  void aRecordReadsTheSameWithAnySchemaOrNone() {
    RowEvent bare = row(ROW.formatted(95));
    assertThat(bare)
        .isEqualTo(new RowEvent(SourceCommit.ofPostgres(9, 3, 5), 3, 1, 7, null, "95", false));
    for (String name : List.of("a", "a", "payload", "a")) {
      assertThat(row("{'schema':{'%s':{}},'payload':%s}".formatted(name, ROW.formatted(95))))
          .isEqualTo(bare);
    }
    assertThat(row(ROW.formatted(95))).isEqualTo(bare);
  }

  /** Each is 95, and then 1000, in one of Debezium's modes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "95 | 1000",
        "95.0 | 1.0E3",
        "'95.00' | '1000.00'",
        "'JRw=' | 'AYag'",
        "'Xw==' | 'A+g='",
        "{'scale':0,'value':'Xw=='} | {'scale':2,'value':'AYag'}"
      })
  void aNumericBalanceCountsByItsValue(String first, String later) {
    BalanceSpelling spelling = BalanceSpelling.learn(row(ROW.formatted(first)).after(), 95);
    assertThat(spelling.read(row(ROW.formatted(later)).after())).asString().isEqualTo("1000");
    assertThat(spelling.read(row(ROW.formatted("null")).after())).asString().isEqualTo("NULL");
  }

  @Test
  void aFirstBalanceThatIsWrongStaysWrong() {
    assertThat(BalanceSpelling.learn("9500", 95).read("9500")).asString().isEqualTo("9500");
  }

  @Test
  void whatCannotBeAuditedNamesTheSettingToChange() {
    String sound = ROW.formatted(95);
    Map.of(
            "\0\0\0\0\1\2mark",
            "value.converter",
            "{'id':7,'balance':95}",
            "ExtractNewRecordState",
            sound.replace("'txId':9", "'gtid':null"),
            "gtid_mode=ON",
            sound.replace("balance", "cents"),
            "account_balance")
        .forEach(
            (record, setting) ->
                assertThatThrownBy(() -> row(record))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining(setting));
  }

  private RowEvent row(String record) {
    return json.row(SqlTable.ACCOUNT, record.replace('\'', '"').getBytes(UTF_8));
  }
}
