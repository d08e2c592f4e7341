package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditTimeTest {
  @ParameterizedTest
  @CsvSource({
    " 2000000, 3, 1,  1, true",
    "20000000, 1, 3,  1, false",
    "15000000, 3, 3,  2, true",
    "50000000, 3, 5, 32, true",
    "50000000, 3, 5,  2, false"
  })
  void aBankThatMayBeReadInTimeIsNotRefused(
      long accounts, int members, int auditors, int cores, boolean ownServers) {
    assertThat(new AuditTime(accounts, members, auditors, cores, ownServers).refusal()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    " 200000000, 20,  6, true,  'bank.accounts: .* at least 5[56] s.* under 54,.*'",
    " 200000000,  2, 32, false, 'harness.auditors: .* at least 37 s.* raise it to 4 at least'",
    "2000000000, 20, 64, false, 'bank.accounts: .* at least 69 s.*'"
  })
  void anyOtherIsRefusedWithTheKeyThatHelps(
      long accounts, int auditors, int cores, boolean ownServers, String message) {
    assertThat(new AuditTime(accounts, 3, auditors, cores, ownServers).refusal().orElseThrow())
        .matches(message);
  }
}
