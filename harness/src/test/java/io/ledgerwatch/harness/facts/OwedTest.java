package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.wire.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OwedTest {
  private static final Setting SETTING =
      new Setting(new Bank(7, 3, 301, 0, 5), List.of("a"), false, true);
  private static final Reason WHY = new Reason(ReasonCode.UNEXPLAINED, "Not judged.");

  @ParameterizedTest
  @EnumSource(Duty.class)
  void aCheckThatNeverSaidAWordIsUndone(Duty duty) {
    assertThat(undone(Owed.duty(duty, List.of("a")))).hasSize(1);
    assertThat(undone(Owed.duty(duty, List.of()))).isEmpty();
  }

  @Test
  void aDebtStandsUntilItIsPaidWhicheverNewsComesFirst() {
    Owed debt = Owed.debt("piece", WHY);

    assertThat(undone(debt.merge(Owed.payment("another")))).containsExactly(WHY);
    assertThat(undone(debt.merge(Owed.payment("piece")))).isEmpty();
    assertThat(undone(Owed.payment("piece").merge(debt))).isEmpty();
  }

  @Test
  void aDebtGoesWithTheSmallestWord() {
    Facts notes = Facts.of(Owed.debt("piece", WHY)).notes(Facts.Digest.NONE);
    Facts sent = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(notes), Facts.class);

    assertThat(Owed.undone(SETTING, sent)).containsExactly(WHY);
  }

  private static List<Reason> undone(Owed owed) {
    return Owed.undone(SETTING, Facts.of(owed));
  }
}
