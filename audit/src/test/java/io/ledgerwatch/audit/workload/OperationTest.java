package io.ledgerwatch.audit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.judge.Text;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OperationTest {
  private static final int DRAWS = 100_000;

  private static Receipt read(String text) {
    return Text.receipt(Streams.slotKey(1, 0, 64), text);
  }

  private static List<Receipt> drawn(Terms terms) {
    Workload workload = new Workload(new Bank(1, 1000, 100_000, 0.9, 5, terms));
    return LongStream.range(0, DRAWS).mapToObj(sequence -> workload.draw(1, sequence)).toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "9 1 2 5     | {1=-5, 2=5}",
        "9 1 2 5 3 2 | {1=-7, 2=5, 3=2}",
        "9 1 2 5 2 2 | {1=-7, 2=7}",
        "9 1 2 5 1 2 | {1=-5, 2=5}",
        "9 1 2 5 3 +2 | {1=-7, 2=5, 3=2}",
        "9 1 2 5 3 -2 4 -6 5 +6 | {1=-3, 2=5, 3=-2, 4=-6, 5=6}",
        "9 1 2 0 4   | {}",
        "9 1 2 0     | {}"
      })
  void aReceiptSaysWhatItMoves(String text, String legs) {
    Map<Long, Long> moved = new TreeMap<>();
    read(text).forEachLeg(moved::put);

    assertThat(moved).hasToString(legs);
    assertThat(read(text).text()).isEqualTo(text);
    moved.forEach((account, by) -> assertThat(read(text).reversed().move(account)).isEqualTo(-by));
  }

  @Test
  void aRepeatIsNoFenceAndNoOtherTailIsAReceipt() {
    assertThat(Receipt.reached(read("9 1 2 0 4"))).isEqualTo(10);
    assertThat(
            Stream.of(
                    "9 1 2 5 ",
                    "9 1 2 5 3",
                    "9 1 2 5 3 0",
                    "9 1 2 5 3 2 1",
                    "9 1 2 5 3 +",
                    "9 1 2 5 3 +0",
                    "9 1 2 5 3 +2 ",
                    "9 1 2 5 3 +2 4",
                    "9 1 2 5 3 +2 4 2",
                    "9 1 2 5 -3 +2",
                    "9 1 2 0 3 +2",
                    "9 1 2 5" + " 3 +1".repeat(7),
                    "9 1 2 0 0",
                    "9 1 2 0 10",
                    "9 1 2 0 3 2")
                .map(OperationTest::read))
        .containsOnlyNulls();
  }

  @Test
  void aDigestCoversTheFeeAndTheOriginal() {
    assertThat(
            Stream.of(
                    "9 1 2 5",
                    "9 1 2 5 3 2",
                    "9 1 2 5 4 2",
                    "9 1 2 5 3 1",
                    "9 1 2 5 3 +2",
                    "9 1 2 5 3 -2",
                    "9 1 2 5 4 +2",
                    "9 1 2 0 1",
                    "9 1 2 0 2")
                .map(text -> read(text).digest(1)))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 1})
  void thePlansShareOfPaymentsIsRepeatedAtOnceAndLater(double share) {
    List<Receipt> all = drawn(new Terms(true, share, 0, 1));
    List<Receipt> repeats = all.stream().filter(Receipt::repeats).toList();

    assertThat(repeats.size() / share / (DRAWS - repeats.size())).isBetween(0.9, 1.1);
    assertThat(repeats).anyMatch(one -> one.back() == 1).anyMatch(one -> one.back() > 1000);
    for (Receipt repeat : repeats) {
      Receipt original = all.get((int) (repeat.sequence() - repeat.back()));
      assertThat(
              !original.repeats()
                  && repeat.back() <= Workload.MAX_BACK
                  && original.repeatedAt(repeat.sequence()).equals(repeat))
          .isTrue();
    }
  }

  @Test
  void feeAccountsAreAskedForMoreThanTheyTakeIn() {
    List<Receipt> all = drawn(new Terms(false, 0, 2, 4));

    assertThat(all).allMatch(one -> one.fee() == 2 && one.from() != one.to());
    assertThat(all.stream().map(Receipt::feeAccount).distinct())
        .containsOnly(0L, 1L, 2L, 3L)
        .allMatch(account -> all.stream().mapToLong(one -> one.move(account)).sum() < 0);
  }
}
