package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinlogRetentionTest {
  private static final String EXPIRY = "binlog_expire_logs_seconds";

  @Test
  void zeroMeansForEverOnAnOrdinaryServer() throws Exception {
    assertThat(require(Map.of(EXPIRY, "0", "version", "8.4.2"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"version, 8.4.2-azure", "aad_auth_only, OFF"})
  void onAzureItMeansThatNoneIsKept(String sign, String value) throws Exception {
    assertThatThrownBy(() -> require(Map.of(EXPIRY, "0", sign, value)))
        .hasMessageContaining("needs " + EXPIRY + " of 60 or more, since on Azure");
    assertThat(require(Map.of(EXPIRY, "60", sign, value))).isEmpty();
  }

  @Test
  void aLoginThatMayNotAskRdsIsWarned() throws Exception {
    assertThat(require(Map.of(EXPIRY, "2592000", "basedir", "/rdsdbbin/mysql/")))
        .singleElement()
        .asString()
        .contains("CALL mysql.rds_set_configuration('binlog retention hours', 1)");
  }

  private static List<String> require(Map<String, String> variables) throws SQLException {
    Connection refusingCalls =
        (Connection)
            Proxy.newProxyInstance(
                BinlogRetentionTest.class.getClassLoader(),
                new Class<?>[] {Connection.class},
                (proxy, method, arguments) -> {
                  throw new SQLException("execute command denied", "42000");
                });
    return new BinlogRetention("db", variables).require(Duration.ofMinutes(1), refusingCalls);
  }
}
