package io.ledgerwatch.harness.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpansTest {
  @Test
  void inAnyOrderAndWithRepeatsSomeGapCoversEveryTrueOne() {
    for (long seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<Long> truth = new ArrayList<>();
      List<Spans> word = new ArrayList<>();
      for (long at = 20_000;
          truth.size() < 30;
          at += 100L * random.nextInt(0, 1 << random.nextInt(1, 8))) {
        truth.add(at);
        word.add(Spans.of(at - delay(random), at + delay(random)));
      }
      word.set(0, Spans.of(truth.get(0), truth.get(0)));
      word.set(29, Spans.of(truth.get(29), truth.get(29)));
      Spans all = word.stream().reduce(Spans.NONE, Spans::plus);
      word.addAll(word.subList(0, 10));
      Collections.shuffle(word, random);

      assertThat(word.stream().reduce(Spans.NONE, Spans::plus)).isEqualTo(all);
      for (int i = 1; i < truth.size(); i++) {
        long from = truth.get(i - 1);
        long to = truth.get(i);
        if (to - from >= Spans.LEAST_GAP_MILLIS) {
          assertThat(all.gaps()).anyMatch(gap -> gap.from() <= from && to <= gap.to());
        }
      }
    }
  }

  private static long delay(Random random) {
    return random.nextInt(4) == 0 ? 100L * random.nextInt(150) : 0;
  }

  @Test
  void theTimeFromAMomentHasLaterGapsInItAndNotOneThatWasOpenThen() {
    Spans commits =
        new Spans(
            List.of(
                new Spans.Span(0, 1000), new Spans.Span(3000, 3200), new Spans.Span(4000, 4500)));

    assertThat(commits.millisFrom(800)).isEqualTo(3700);
    assertThat(commits.millisFrom(2000)).isEqualTo(1500);
    assertThat(commits.millisFrom(5000)).isZero();
  }
}
