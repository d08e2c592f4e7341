package io.ledgerwatch.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WritersTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @Test
  void freshThreadsAreAsManyAsTheWritersHadGrownTo() {
    try (Writers writers = new Writers(1, added -> 0, LIMIT)) {
      writers.resize(3);
      Writers fresh = writers.withFreshThreads();

      Phaser allAtOnce = new Phaser(3);
      assertThat(
              Stream.generate(() -> fresh.run(allAtOnce::arriveAndAwaitAdvance)).limit(3).toList())
          .allSatisfy(call -> assertThat(call).succeedsWithin(LIMIT));
    }
  }
}
