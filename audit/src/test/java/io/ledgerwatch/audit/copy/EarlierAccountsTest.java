package io.ledgerwatch.audit.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class EarlierAccountsTest {
  private final Model model =
      new Model(1, 512, new CopyKind(CopyKind.History.NONE, false, false, true));

  private String complaint() {
    return model.clock.await(
        EarlierAccounts.requireNone(model.uniform(), Source.BANK)
            .handle((none, failure) -> failure == null ? "" : failure.getMessage()));
  }

  @Test
  void anAccountBeyondTheBankIsNamedWithTheRemedyUntilItIsGone() {
    assertThat(complaint()).isEmpty();
    model.write(Source.BANK.accounts(), "1000");
    assertThat(complaint()).contains("account 300", "empty its accounts");
    model.rows.remove(300L);
    assertThat(complaint()).isEmpty();
  }

  @Test
  @KnownIssue(
      value = "the accounts of an earlier, larger bank hold up the opening",
      failsWith = "which an earlier run with more accounts has left there")
  void aFollowerMayKeepTheAccountsOfALargerBank() {
    model.write(Source.BANK.accounts(), "1000");

    assertThat(complaint()).isEmpty();
  }
}
