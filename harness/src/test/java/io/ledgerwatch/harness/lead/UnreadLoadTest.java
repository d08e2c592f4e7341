package io.ledgerwatch.harness.lead;

import static org.mockito.ArgumentMatchers.argThat;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.times;
import static org.mockito.Mockito.verify;
import static org.mockito.Mockito.when;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.reads.AreaReading;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.time.RunTime;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnreadLoadTest {
  private final RunSpec spec = Specs.of(new Bank(1, 100, 10_000, 0.9, 5), 1, 500, 1, 1, 3);

  @ParameterizedTest
  @CsvSource({"0,0", "1,1"})
  void aLoadThatEndsWithAnyOfItsTimeUnreadCannotPass(long withdrawnMillis, int rulings) {
    long load = spec.duration().toMillis();
    AreaReading area =
        new AreaReading(
            "primary", List.of(), 0, 0, 0, 0, 0, 0, 0, load, 0, load, withdrawnMillis, null, 0);
    Reading reading = Reading.owedFor(spec.duration()).merge(new Reading(List.of(area), 0, 0));
    Facts facts = mock(Facts.class);
    when(facts.phase()).thenReturn(Phase.LOAD);
    when(facts.clean()).thenReturn(true);
    when(facts.part(Reading.NONE)).thenReturn(reading);
    FactKeeper keeper = mock(FactKeeper.class);
    when(keeper.facts()).thenReturn(facts);

    new LoadTimer(spec, keeper, mock(RunTime.class), mock(Blackout.class), mock(LateFaults.class))
        .requireReading();

    verify(keeper, times(rulings))
        .ruleOutPass(argThat(reason -> reason.code() == ReasonCode.TOO_LITTLE_READING));
  }
}
