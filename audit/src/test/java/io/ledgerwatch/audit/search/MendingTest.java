package io.ledgerwatch.audit.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.workload.Bank;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class MendingTest {
  private static final Bank BANK = new Bank(1, 1000, 100_000, 0, 5);
  private final Map<Long, String> damage = new HashMap<>();

  @ParameterizedTest
  @ValueSource(strings = {"107", "0", "-3", "junk", "4611686018427387904"})
  @NullSource
  void oneRowThatIsWrongInAnyWayIsGotBack(String wrong) {
    damage.put(713L, wrong);

    assertThat(mended()).contains(Map.of(713L, "100"));
  }

  @Test
  void twoWrongBalancesGiveNoRow() {
    damage.putAll(Map.of(713L, "107", 5L, "99"));

    assertThat(mended()).isEmpty();
  }

  @Test
  void norDoesASecondRowThatOnlyTheFingerprintShows() {
    damage.putAll(Map.of(713L, "107", 1000L, "0"));

    assertThat(mended()).isEmpty();
  }

  private Optional<Map<Long, String>> mended() {
    Rows rows = new Rows(0, 0);
    for (long key = 0; key <= BANK.accounts(); key++) {
      String value = damage.getOrDefault(key, key < BANK.accounts() ? "100" : null);
      if (value != null) {
        rows.add(key, value.getBytes(UTF_8));
      }
    }
    Tallier again = new Tallier(BANK);
    again.add(rows);
    Mending mending = new Mending(BANK, Tallier.opening(BANK, BANK.keys()), again.result());
    Capture read = new Capture(List.of(rows), List.of());
    return mending.account().stream()
        .boxed()
        .findFirst()
        .flatMap(account -> mending.row(account, read.within(KeyRange.single(account))))
        .map(RowSearch::values);
  }
}
