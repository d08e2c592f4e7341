package io.ledgerwatch.audit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import java.math.BigInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  private static Workload intents(long accounts, double skew) {
    return new Workload(new Bank(1, accounts, accounts * 100, skew, 5));
  }

  /** Saved evidence is checked against these draws, so they must never change. */
  @Test
  void drawsAreFixedForEver() {
    Workload workload = intents(2_000_000, 0.9);
    long digest = 0;
    for (long sequence = 0; sequence < 100_000; sequence++) {
      Receipt drawn = workload.draw(Streams.id(17, 1), sequence);
      for (long part : new long[] {0, drawn.sequence(), drawn.from(), drawn.to(), drawn.amount()}) {
        digest = Hash.mix(digest, part);
      }
    }
    assertThat(digest).isEqualTo(-7796559285682084950L);
  }

  @ParameterizedTest
  @CsvSource({"2,0", "2,0.9", "8,50", "3,2000", "1000,1", "9999999999,0.6"})
  void everyIntentIsATransferBetweenTwoRealAccounts(long accounts, double skew) {
    Workload workload = intents(accounts, skew);
    var drawn = LongStream.range(0, 2_000).mapToObj(i -> workload.draw(7, i)).toList();
    assertThat(drawn)
        .allSatisfy(
            intent -> {
              assertThat(intent.from()).isBetween(0L, accounts - 1).isNotEqualTo(intent.to());
              assertThat(intent.to()).isBetween(0L, accounts - 1);
            });
    assertThat(drawn.stream().map(Receipt::amount)).containsOnly(1L, 2L, 3L, 4L, 5L);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.6, 0.9, 1, 1.5})
  void ranksFollowZipfsLaw(double skew) {
    int ranks = 500;
    int draws = 1_000_000;
    Zipf zipf = new Zipf(ranks, skew);
    int[] seen = new int[ranks];
    for (int i = 0; i < draws; i++) {
      seen[(int) zipf.rank(Hash.mix(42, i))]++;
    }
    double norm = IntStream.rangeClosed(1, ranks).mapToDouble(r -> Math.pow(r, -skew)).sum();
    double chiSquare = 0;
    for (int rank = 0; rank < ranks; rank++) {
      double expected = draws * Math.pow(rank + 1, -skew) / norm;
      chiSquare += Math.pow(seen[rank] - expected, 2) / expected;
    }
    assertThat(chiSquare).as("499 degrees of freedom, 4 deviations").isBetween(372.0, 626.0);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 8, 30_030, 65_536})
  void eachAccountHasOneRank(long accounts) {
    Workload workload = intents(accounts, 0.9);
    assertThat(LongStream.range(0, accounts).map(workload::accountOfRank).sorted().toArray())
        .isEqualTo(LongStream.range(0, accounts).toArray());
  }

  @Test
  void ranksStayExactWhereTheProductPasses64Bits() {
    long accounts = 9_999_999_999L;
    Workload workload = intents(accounts, 0.9);
    BigInteger first = BigInteger.valueOf(workload.accountOfRank(0));
    BigInteger stride = BigInteger.valueOf(workload.accountOfRank(1)).subtract(first);
    for (long rank = accounts - 1; rank > 0; rank -= 7_654_321) {
      BigInteger exact = stride.multiply(BigInteger.valueOf(rank)).add(first);
      assertThat(workload.accountOfRank(rank))
          .isEqualTo(exact.mod(BigInteger.valueOf(accounts)).longValue());
      assertThat(workload.rankOf(workload.accountOfRank(rank))).isEqualTo(rank);
    }
  }

  @Test
  void hotAccountsAreSpreadOverTheKeys() {
    Workload workload = intents(2_000_000, 0.9);
    assertThat(LongStream.range(0, 100).filter(r -> workload.accountOfRank(r) < 500_000).count())
        .isBetween(22L, 28L);
  }
}
