package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoggedStatementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          shop | UPDATE bank.account SET balance = 1                    | [ACCOUNT] | false
          bank | /* fix */ update ignore `account` AS a set balance = 1 | [ACCOUNT] | false
          shop | DELETE FROM `bank` . `receipt` WHERE id = 3            | [RECEIPT] | false
          bank | REPLACE marker VALUES (1, 2)                           | [MARKER]  | false
          shop | UPDATE account SET balance = 1                         | []        | false
          shop | INSERT INTO saved SELECT * FROM bank.account           | []        | false
          bank | UPDATE shop.sums SET n = (SELECT 1 FROM account)       | []        | false
          shop | UPDATE orders JOIN bank.account USING (id) SET n = 1   | []        | true
          bank | DELETE account FROM account, shop.orders               | []        | true
          shop | DELETE orders FROM orders, account                     | []        | false
          """)
  void onlyAStatementsTargetIsWritten(String current, String sql, String written, boolean may) {
    LoggedStatement statement =
        LoggedStatement.of(new Database(Product.MARIADB, "bank"), current, sql);
    assertThat(statement.written()).hasToString(written);
    assertThat(statement.mayWrite()).isEqualTo(may);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
  INSERT INTO mysql.rds_heartbeat2(id, value) values (1,15) ON DUPLICATE KEY UPDATE value = 15 | true
  INSERT INTO mysql.rds_heartbeat2(id, value) values (1, bank.pay(2))                          | false
  INSERT INTO mysql.rds_heartbeat2(id) values (1) ON DUPLICATE KEY UPDATE value = pay(2)       | false
  SET STATEMENT max_statement_time=60 FOR INSERT INTO mysql.rds_heartbeat2(id) values (1)      | true
  SET STATEMENT max_statement_time=60 FOR UPDATE bank.account SET balance = 1                  | false
  INSERT INTO mysql.rds_sysinfo(name, value) values ('key','Fri Jan 15 08:00:00')              | true
  DELETE FROM mysql.rds_sysinfo where name = 'key'                                             | true
  DELETE FROM mysql.rds_monitor                                                                | true
  DELETE FROM mysql.rds_sysinfo where name = bank.pay('key')                                   | false
  UPDATE mysql.rds_sysinfo SET value = 'a' WHERE name = 'key'                                  | true
  UPDATE mysql.rds_sysinfo, bank.account SET balance = 1                                       | false
  INSERT INTO shop.orders(id) values (1)                                                       | false
  """)
  void onlyConstantsForATableOfTheSystemCanReachNoTriggerOrFunction(String sql, boolean stays) {
    assertThat(LoggedStatement.staysInTheSystem(sql)).isEqualTo(stays);
  }
}
