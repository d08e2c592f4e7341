package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditTimeTest {
  @ParameterizedTest
  @CsvSource({
    " 2000000, 3, 1,  1, true",
    "20000000, 1, 3,  1, false",
    " 7000000, 3, 3,  3, true",
    "50000000, 3, 5, 32, true",
    "50000000, 3, 5,  8, false"
  })
  void aBankThatMayBeReadInTimeIsNotRefused(
      long accounts, int members, int auditors, int cores, boolean ownServers) {
    assertThat(new AuditTime(accounts, members, auditors, cores, ownServers).refusal()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "  20000000,  3,  6, true,  'bank.accounts: .* about 15 s.* under 16,666,666'",
    " 200000000, 20,  6, true,  'bank.accounts: .* about 14[45] s.* under 16,666,666'",
    " 100000000,  2, 32, false, 'harness.auditors: .* about 4[89] s.* raise it to [56] at least'",
    "2000000000, 20, 64, false, 'bank.accounts: .* about 18[01] s.*'"
  })
  void anyOtherIsRefusedWithTheKeyThatHelps(
      long accounts, int auditors, int cores, boolean ownServers, String message) {
    assertThat(new AuditTime(accounts, 3, auditors, cores, ownServers).refusal().orElseThrow())
        .matches(message);
  }
}
