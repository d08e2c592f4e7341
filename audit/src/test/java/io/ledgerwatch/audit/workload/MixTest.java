package io.ledgerwatch.audit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ledgerwatch.api.kit.Prefix;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.judge.Text;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MixTest {
  private static final int DRAWS = 50_000;

  private static Bank bank(long accounts, long maxAmount, Mix mix) {
    return new Bank(1, accounts, 100 * accounts, 0.9, maxAmount, Terms.PLAIN.with(mix));
  }

  private static List<Receipt> drawn(Bank bank) {
    Workload workload = new Workload(bank);
    return LongStream.range(0, DRAWS).mapToObj(sequence -> workload.draw(1, sequence)).toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {24, 1000})
  void aPaymentSumsToZeroInEachCurrencyAndNamesNoAccountTwice(long accounts) {
    List<Receipt> all = drawn(bank(accounts, 5, new Mix(8, 3, 0, false)));

    for (Receipt payment : all) {
      long[] sums = new long[3];
      payment.forEachLeg((account, by) -> sums[(int) (account % 3)] += by);
      assertThat(sums).containsOnly(0);
      assertThat(payment.accounts())
          .doesNotHaveDuplicates()
          .allMatch(account -> account < accounts && payment.move(account) != 0);
    }
    assertThat(all.stream().map(Receipt::legs).distinct()).containsOnly(2, 3, 4, 5, 6, 7, 8);
  }

  @Test
  void theLongestReceiptFitsAColumnOf255BytesAndIsKnownAsARunsRow() {
    Bank bank = bank(2_000_000_000, 1L << 60, new Mix(8, 1, 0, false));
    Workload workload = new Workload(bank);

    for (long sequence = Long.MAX_VALUE - 2000; sequence < Long.MAX_VALUE; sequence++) {
      Receipt receipt = workload.draw(1, sequence);
      assertThat(receipt.text()).hasSizeLessThanOrEqualTo(255).matches(Prefix.RECEIPT);
      assertThat(Text.receipt(Streams.slotKey(1, 0, 64), receipt.text())).isEqualTo(receipt);
    }
  }

  @Test
  void theHottestAccountIsPaidAboutAsMuchAsItPays() {
    Bank bank = bank(1000, 5, new Mix(8, 4, 0, false));
    long hottest = new Workload(bank).accountOfRank(0);
    List<Receipt> all = drawn(bank);

    long net = all.stream().mapToLong(one -> one.move(hottest)).sum();
    long turnover = all.stream().mapToLong(one -> Math.abs(one.move(hottest))).sum();
    assertThat(Math.abs(net)).isLessThan(turnover / 20);
  }

  @Test
  void thePlansShareOfOperationsMovesAHoldsOwnAmountInItsOwnCurrency() {
    Bank bank = bank(1000, 5, new Mix(4, 3, 0.2, false));
    HoldPool holds = bank.holds();
    List<Receipt> onHolds = drawn(bank).stream().filter(one -> holds.of(one) >= 0).toList();

    assertThat(onHolds.size() / (double) DRAWS).isCloseTo(0.2, within(0.01));
    for (Receipt one : onHolds) {
      long hold = holds.of(one);
      long account = one.from() + one.to() - hold;
      assertThat(one.amount()).isEqualTo(holds.amount(hold));
      assertThat(List.of(account % 3, holds.partner(hold) % 3)).containsOnly(hold % 3);
      assertThat(holds.has(holds.partner(hold))).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rivalsShareNoAccountAndOnlyOneOfThemCanCommit(boolean sharedLimits) {
    Bank bank = bank(1000, 5, new Mix(2, 1, 0.5, sharedLimits));
    HoldPool holds = bank.holds();
    Workload workload = new Workload(bank);
    int pairs = 0;

    for (long sequence = 0; sequence < DRAWS; sequence += 2) {
      if (workload.hasARival(1, sequence)) {
        pairs++;
        Receipt first = workload.draw(1, sequence);
        Receipt second = workload.draw(1, sequence + 1);
        long contested = Math.max(holds.mustBeAbsentFor(first), holds.mustBeAbsentFor(second));
        assertThat(first.accounts())
            .filteredOn(key -> !holds.has(key))
            .noneMatch(second.accounts()::contains);
        assertThat(holds.of(second))
            .isEqualTo(contested < 0 ? holds.of(first) : holds.mustBeAbsentFor(first));
        assertThat(second.move(holds.of(second))).isEqualTo(first.move(holds.of(first)));
      }
    }
    assertThat(pairs).isGreaterThan(DRAWS / 50);
  }

  @Test
  void aHoldHasNothingOrItsOwnAmount() {
    Bank bank = bank(1000, 5, new Mix(2, 1, 0.2, false));
    long amount = bank.holds().amount(1000);

    assertThat(LongStream.rangeClosed(-1, 20).filter(balance -> bank.allows(1000, balance)))
        .containsExactly(0L, amount);
    assertThat(bank.allows(bank.size(), 0)).isFalse();
  }

  @Test
  void theStoresOwnCountMayLackHoldsButNoAccount() {
    Bank bank = bank(1000, 5, new Mix(2, 1, 0.2, false));

    assertThat(LongStream.range(0, 2000).filter(rows -> bank.conservesAsStored(rows, 100_000)))
        .startsWith(1000L)
        .endsWith(bank.size());
    assertThat(bank.conservesAsStored(1000, 99_999)).isFalse();
  }
}
