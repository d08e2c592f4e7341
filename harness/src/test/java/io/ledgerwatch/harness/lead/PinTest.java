package io.ledgerwatch.harness.lead;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.check.KeptPast;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PinTest {
  @Test
  void theNextLeaderLearnsWhereDoubtedHistoryBeginsAlsoOnAStoreWithNoPins() {
    SimNode node = new World(1).start("auditor-1");
    FactKeeper.Shelf shelf = mock(FactKeeper.Shelf.class);
    when(shelf.save(any())).thenReturn(completedFuture(true));
    Setting setting = new Setting(new Bank(7, 3, 3000, 0, 5), List.of("a"), false, true);
    FactKeeper keeper = new FactKeeper(node, setting, shelf, Clock.systemUTC());
    Progress progress = mock(Progress.class);
    when(progress.window()).thenReturn(30L);
    KeptPast past = new KeptPast(14, Map.of("a", 140L));

    new Pin(node, Optional.empty(), keeper, false).renew(progress, 30, 30, Optional.of(past));

    assertThat(keeper.facts().part(KeptPast.NONE)).isEqualTo(past);
  }
}
