package io.ledgerwatch.audit.borrowed;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.audit.copy.Model;
import io.ledgerwatch.audit.copy.Source;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.HoldRows;
import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.audit.workload.Terms;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class EarlierAccountsTest {
  private final Model model =
      new Model(1, 512, new CopyKind(CopyKind.History.NONE, false, false, true));

  private CompletableFuture<EarlierAccounts> left() {
    return EarlierAccounts.on(model, Model.COPY, Source.BANK);
  }

  private String complaint() {
    return model.clock.await(
        left().handle((some, failure) -> failure == null ? "" : failure.getMessage()));
  }

  @Test
  void anAccountThatNoLargerBankLeavesAloneIsNamedWithTheRemedyUntilItIsGone() {
    assertThat(complaint()).isEmpty();

    model.write(301, "1000");
    assertThat(complaint()).contains("account 301", "empty its accounts");

    model.rows.remove(301L);
    assertThat(complaint()).isEmpty();
  }

  @Test
  void aFollowerMayKeepNoHold() {
    Bank plain = Source.BANK;
    Bank bank =
        new Bank(
            1, plain.accounts(), plain.total(), 0, 5, Terms.PLAIN.with(new Mix(2, 1, 0.5, false)));
    Supplier<CompletableFuture<EarlierAccounts>> look =
        () -> EarlierAccounts.on(HoldRows.over(model, bank), Model.COPY, bank);
    assertThat(model.clock.await(look.get())).isEqualTo(EarlierAccounts.NONE);

    model.write(301, "3");

    Throwable complaint = model.clock.await(look.get().handle((none, failure) -> failure));
    assertThat(complaint).hasMessageContaining("a pipeline that carries deletions");
  }

  @Test
  void aFollowerMayKeepTheAccountsOfALargerBank() {
    model.write(300, "1000");
    model.write(301, "7");

    assertThat(model.clock.await(left()))
        .isEqualTo(new EarlierAccounts(2, BigDecimal.valueOf(1007)));
  }
}
