package io.ledgerwatch.audit.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WeightsTest {
  private static final BigInteger PRIME = BigInteger.TWO.pow(64).subtract(BigInteger.valueOf(59));
  private static final long[] EDGES = {
    0, 1, (1L << 61) - 2, (1L << 61) - 1, 1L << 61, 1L << 62, Long.MAX_VALUE
  };

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aWeightIsTheExactProductModuloThePrime() {
    for (int i = 0; i < 100_000; i++) {
      long sum = random.nextInt(8) == 0 ? -60 : Long.remainderUnsigned(random.nextLong(), -59);
      long hash = random.nextInt(8) == 0 ? -1 : random.nextLong();
      long amount = amount();
      BigInteger exact =
          BigInteger.valueOf(hash >>> 6)
              .multiply(BigInteger.valueOf(amount))
              .add(new BigInteger(Long.toUnsignedString(sum)));
      assertThat(Weights.add(sum, hash, amount))
          .as("%d + %d x %d", sum, hash, amount)
          .isEqualTo(exact.mod(PRIME).longValue());
    }
  }

  @Test
  void noErrorInABalanceWeighsNothing() {
    for (int bits = 1; bits < Long.SIZE; bits++) {
      for (long below = 1; below < 100; below++) {
        long error = Math.max(1, (1L << bits) - below);
        assertThat(Weights.add(0, random.nextLong(), error)).as("%d", error).isNotZero();
      }
    }
  }

  @Test
  void twoChangesWeighWhatTheirSumDoes() {
    for (int i = 0; i < 100_000; i++) {
      long hash = random.nextLong();
      long one = amount() / 2;
      long other = amount() / 2;
      assertThat(Weights.plus(Weights.add(0, hash, one), Weights.add(0, hash, other)))
          .isEqualTo(Weights.add(0, hash, one + other));
    }
  }

  private long amount() {
    long size =
        random.nextBoolean()
            ? EDGES[random.nextInt(EDGES.length)]
            : random.nextLong() >>> random.nextInt(1, 64);
    return random.nextBoolean() ? size : -size;
  }

  @Test
  void aSumThatIsReducedAtTheEndIsTheSumThatIsReducedAtEachStep() {
    SplittableRandom random = new SplittableRandom(1);
    Weights.Sum late = new Weights.Sum();
    long early = 0;
    for (int i = 0; i < 100_000; i++) {
      long hash = random.nextLong();
      long amount = random.nextLong() >> random.nextInt(1, Long.SIZE);

      late.add(hash, amount);
      early = Weights.add(early, hash, amount);

      assertThat(late.value()).isEqualTo(early);
    }
  }
}
