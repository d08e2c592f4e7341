package io.ledgerwatch.audit.borrowed;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.testing.KnownIssue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PastBalancesTest {
  private static final Bank LARGE = new Bank(1, 40_000, 40_000_000, 0, 1000);

  @Test
  void noRealBalanceIsDeniedAfterAnyHandoversAndGaps() {
    for (long accounts : List.of(2L, 500L, 40_000L, 1_100_000L)) {
      for (int most : List.of(3, 40, 1000)) {
        Bank bank = new Bank(accounts + most, accounts, 1000 * accounts, 0.9, most);
        Random random = new Random(bank.seed());
        Workload workload = new Workload(bank);
        PastBalances past = new PastBalances(bank);
        Map<Long, Long> now = new HashMap<>();
        List<Map.Entry<Long, Long>> had = new ArrayList<>();
        for (int stream = 0; stream < 4; stream++) {
          boolean gap = stream % 2 == 1;
          // In a gap the transfers are drawn in another order than that of their commits.
          for (int i = 999; gap && i >= 0; i--) {
            past.widen(workload.draw(stream, i));
          }
          for (int i = 0; i < 1000; i++) {
            Receipt one = workload.draw(stream, i);
            if (random.nextInt(4) > 0 && now.getOrDefault(one.from(), 1000L) >= one.amount()) {
              for (long account : List.of(one.from(), one.to())) {
                long by = account == one.to() ? one.amount() : -one.amount();
                long balance = now.getOrDefault(account, 1000L) + by;
                now.put(account, balance);
                had.add(Map.entry(account, balance));
                if (!gap) {
                  past.had(account, balance);
                }
              }
            }
          }
          PastBalances next = new PastBalances(bank);
          next.mayHaveBeen(past.bounds());
          for (PastBalances one : List.of(past, next)) {
            assertThat(had).allMatch(row -> one.mayHaveHad(row.getKey(), row.getValue()));
          }
          past = random.nextBoolean() ? next : past;
        }
      }
    }
  }

  @Test
  void whatIsHandedOnStaysSmallAndExactInABusyBank() {
    Bank bank = new Bank(1, 32_768, 32_768_000, 0, 100);
    PastBalances past = new PastBalances(bank);
    assertThat(past.bounds()).isEmpty();
    Random random = new Random(1);
    long[] highs = random.longs(bank.accounts(), 1000, 4000).toArray();
    for (int account = 0; account < highs.length; account++) {
      past.had(account, random.nextInt(1000));
      past.had(account, highs[account]);
    }
    assertThat(past.bounds().length()).isLessThan(1 << 18);

    PastBalances next = new PastBalances(bank);
    next.mayHaveBeen(past.bounds());
    assertThat(LongStream.range(0, highs.length))
        .noneMatch(account -> next.mayHaveHad(account, highs[Math.toIntExact(account)] + 1));
  }

  @Test
  void aBalanceBetweenRealOnesIsDeniedWhateverItsDistance() {
    PastBalances past = afterTwoTransfers();

    assertThat(LongStream.range(0, 2000).filter(balance -> past.mayHaveHad(0, balance)))
        .containsExactly(500L, 1000L, 1500L);
  }

  @Test
  void soItIsByTheNextAuditor() {
    PastBalances next = new PastBalances(new Bank(1, 2, 2000, 0, 1000));
    next.mayHaveBeen(afterTwoTransfers().bounds());

    assertThat(next.mayHaveHad(0, 564)).as("a made-up balance passes after a handover").isFalse();
    assertThat(LongStream.range(0, 2000).filter(balance -> next.surelyHad(0, balance)))
        .containsExactly(500L, 1000L, 1500L);
  }

  @Test
  void whatWasNotHandedOnOrDidNotFitIsNotSure() {
    Bank large = new Bank(1, 40_000, 40_000_000, 0, 1000);
    PastBalances full = new PastBalances(large, 1);
    full.had(0, 500);
    full.had(0, 1500);
    PastBalances next = new PastBalances(large);
    next.mayHaveBeen(full.bounds());

    assertThat(List.of(full, next))
        .allMatch(past -> past.mayHaveHad(0, 564) && !past.surelyHad(0, 564));
  }

  private static PastBalances afterTwoTransfers() {
    PastBalances past = new PastBalances(new Bank(1, 2, 2000, 0, 1000));
    past.had(0, 500);
    past.had(0, 1500);
    return past;
  }

  @Test
  void theNextAuditorOfALargeBankKnowsItsRecentBalances() {
    PastBalances next = handedOnAfter(LatestBalances.KEPT - 1);
    PastBalances third = new PastBalances(LARGE);
    third.mayHaveBeen(next.bounds());

    assertThat(List.of(next, third))
        .allMatch(past -> past.surelyHad(0, 500) && !past.surelyHad(0, 501));
  }

  @Test
  @KnownIssue(
      value = "only the latest balances of a large bank are handed on",
      failsWith = "a real balance that a pipeline may repeat")
  void andItsOlderOnes() {
    assertThat(handedOnAfter(LatestBalances.KEPT).surelyHad(0, 500))
        .as("a real balance that a pipeline may repeat")
        .isTrue();
  }

  /** Account 0 has had 500, and then so many others have changed. */
  private static PastBalances handedOnAfter(int others) {
    PastBalances first = new PastBalances(LARGE);
    LongStream.rangeClosed(0, others).forEach(account -> first.had(account, 500));
    PastBalances next = new PastBalances(LARGE);
    next.mayHaveBeen(first.bounds());
    return next;
  }
}
