package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.borrowed.EarlierAccounts;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.harness.facts.LeftAccounts;
import io.ledgerwatch.harness.reads.MisreadStore;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.testing.KnownIssue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A follower has the bank's 1,000 accounts, and 500 that a larger bank left. Each has 100. */
class WithoutLeftAccountsTest {
  private static final LeftAccounts LEFT =
      new LeftAccounts(Map.of("follower", new EarlierAccounts(500, BigDecimal.valueOf(50_000))));
  private static final OwnTotal.Answer ALL =
      new OwnTotal.Answer("sum", 1, 1500, BigDecimal.valueOf(150_000), null);

  @Test
  void itsOwnTotalLeavesThemOut() {
    assertThat(total(Terms.PLAIN)).isEqualTo(100_000);
  }

  @Test
  @KnownIssue(
      value = "holds that have no row count towards the bank's size",
      failsWith = "expected: 100000L\\s+but was: 150000L")
  void alsoIfTheLoadHasHoldsOfWhichNoneIsOpen() {
    assertThat(total(Terms.PLAIN.with(new Mix(2, 1, 0.5, false)))).isEqualTo(100_000);
  }

  private static long total(Terms terms) {
    Bank bank = new Bank(1, 1000, 100_000, 0, 5, terms);
    World world = new World(1);
    Store store =
        new ForwardingStore(new MisreadStore(world, bank).connect(world.start("auditor"))) {
          @Override
          public List<OwnTotal> ownTotals() {
            return List.of(
                new OwnTotal("follower", unwanted -> CompletableFuture.completedFuture(ALL)));
          }
        };
    OwnTotal total = new WithoutLeftAccounts(store, bank, () -> LEFT).ownTotals().get(0);
    return total.query().ask(new CompletableFuture<>()).join().sum().longValueExact();
  }
}
