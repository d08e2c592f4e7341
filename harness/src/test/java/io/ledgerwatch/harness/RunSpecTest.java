package io.ledgerwatch.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.wire.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunSpecTest {
  private static final Bank BANK = new Bank(7, 100, 10_000, 0, 5);
  private static final CopyKind BORROWER = new CopyKind(History.NONE, false, true, true);

  @ParameterizedTest
  @CsvSource({"4, 20", "8, 60", "400, 300", "400, 500", "16, 2000"})
  void besideABorrowerNoSlotIsUsedAgainInTheThreeMinutesThatMayGoUnverified(
      int workers, long rate) {
    RunSpec spec = Specs.of(BANK, workers, rate, 1, 1, 1).on(store(CopyKind.MEMBER, BORROWER));
    assertThat((long) spec.slots() * spec.workers()).isGreaterThan(2 * 180 * rate);
  }

  @Test
  void ringsStayShortWithNoBorrowerOrWhereEveryWindowReadsThem() {
    RunSpec spec = Specs.of(BANK, 8, 60, 1, 1, 1);
    assertThat(spec.on(store(CopyKind.MEMBER, CopyKind.MEMBER)).slots()).isEqualTo(spec.slots());
    assertThat(spec.on(store(CopyKind.MEMBER.with(History.NONE), BORROWER)).slots()).isEqualTo(128);
  }

  @Test
  void aSpecThatWasSavedWithoutItStillOpens() {
    RunSpec spec = Specs.of(BANK, 8, 60, 1, 1, 1);
    String saved =
        Json.MAPPER
            .writeValueAsString(spec)
            .replace(",\"keepsReceipts\":false,\"readsEverySlot\":false", "");
    assertThat(saved).doesNotContain("keepsReceipts");
    assertThat(Json.MAPPER.readValue(saved, RunSpec.class)).isEqualTo(spec);
  }

  private static Store store(CopyKind primary, CopyKind other) {
    return new ForwardingStore(null) {
      @Override
      public List<String> copies() {
        return List.of("primary", "other");
      }

      @Override
      public CopyKind kind(String copy) {
        return copy.equals("primary") ? primary : other;
      }
    };
  }
}
