package io.ledgerwatch.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlAdapterTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "dialect          | db2                        | one of: standard, postgresql",
        "dialect          | standard                   | store.options.url must be a JDBC URL",
        "url              | jdbc:postgresql://db/bank  | with {endpoint} in place of",
        "url              | jdbc:other://{endpoint}    | name another driver's jar",
        "driver           | driver.jar                 | the absolute path of a jar",
        "tls              | true                       | ask for TLS in store.options.url",
        "balanced_readers | elsewhere:1                | only some of store.endpoints",
      })
  void aBadOptionIsRefusedWithoutAConnection(String option, String value, String refusal) {
    assertThatThrownBy(() -> validate("bank/", option, value)).hasMessageContaining(refusal);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "snapshot = BEGIN | the key snapshot is unknown; there are: backend, begin_snapshot",
        "extends = db2    | extends must be one of",
        "limit =          | the key limit may not be empty",
        "url = C:\\users   | store.options.dialect: write each backslash twice",
        "table = {table}  | must hold both {prefix} and {table}",
      })
  void aBadDialectFileIsRefusedByItsKey(String line, String refusal) throws IOException {
    String file = Files.writeString(dir.resolve("own.properties"), line).toString();
    assertThatThrownBy(() -> validate("bank/", "dialect", file)).hasMessageContaining(refusal);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cockroachdb", "oracle", "sqlserver", "tidb", "yugabytedb"})
  void aBundledDialectThatWasNeverRunLoadsAndSaysSo(String name) {
    DialectFile dialect = DialectFile.bundled(name);
    assertThat(dialect.isSet("untried")).isTrue();
    assertThat(dialect.text("url")).contains("{endpoint}");
  }

  @Test
  void aPrefixThatWouldBeReadAsSqlIsRefused() {
    assertThatThrownBy(() -> validate("a; DROP TABLE b", "dialect", "mysql"))
        .hasMessageContaining("store.prefix");
  }

  private static void validate(String prefix, String option, String value) {
    StoreSettings settings =
        new StoreSettings(List.of("127.0.0.1:1"), prefix, false, Map.of("dialect", "postgresql"));
    new SqlAdapter()
        .validate(
            settings.withOptions(Map.of(option, value)),
            new StoreAdapter.Needs(2, 1, Duration.ZERO, Duration.ZERO));
  }
}
