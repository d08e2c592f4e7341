package io.ledgerwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FindingsTest {
  private static final List<String> ALL = List.of("primary", "replica-1", "replica-2", "follower");

  @Test
  void mergeIsCommutativeAndIdempotent() {
    for (int seed = 0; seed < 2_000; seed++) {
      Random random = new Random(seed);
      List<Finding> some = draw(random);
      List<Finding> others = draw(random);
      List<Finding> both = Findings.merge(some, others);
      assertThat(Findings.merge(others, some)).as("seed %d", seed).isEqualTo(both);
      assertThat(Findings.merge(both, both)).as("seed %d", seed).isEqualTo(both);
      assertThat(Findings.merge(both, some)).as("seed %d", seed).isEqualTo(both);
      assertThat(both).extracting(Finding::badAt).isSorted();
    }
  }

  @Test
  void moreCopiesReplaceFewerAndTheEarliestTimesStay() {
    Finding early = finding("wrong-amount", ALL.subList(0, 3), 50, 7, 10);
    Finding late = finding("wrong-amount", ALL, 50, 1, 20);
    assertThat(Findings.merge(List.of(early), List.of(late)))
        .containsExactly(finding("wrong-amount", ALL, 50, 7, 10));
  }

  @Test
  void anEarlierCommitReplacesALaterOneButWasNamedWhenItWasFound() {
    Finding first = finding("wrong-amount", ALL, 50, 1, 10);
    Finding earlier = finding("wrong-amount", ALL, 40, 2, 20);
    assertThat(Findings.merge(List.of(first), List.of(earlier)))
        .singleElement()
        .satisfies(
            entry -> {
              assertThat(entry.firstBadCommit()).isEqualTo(40);
              assertThat(entry.reportedAt()).isEqualTo(first.reportedAt());
              assertThat(entry.namedAt()).isEqualTo(earlier.namedAt());
            });
  }

  @Test
  void wrongReadsWereNamedWhenTheFirstOfThemWasFound() {
    Finding first = finding("wrong-read", List.of("follower"), 50, 1, 10);
    Finding fromAWokenLeader = finding("wrong-read", List.of("follower"), 40, 1, 20);
    assertThat(Findings.merge(List.of(first), List.of(fromAWokenLeader)))
        .extracting(Finding::namedAt)
        .containsExactly(first.namedAt());
  }

  @Test
  void oneCopysFaultIsNotThatOfEveryCopy() {
    Finding one = finding("missing-leg", List.of("follower"), 50, 1, 10);
    Finding all = finding("missing-leg", ALL, 60, 1, 10);
    assertThat(Findings.merge(List.of(all), List.of(one))).containsExactly(one, all);
  }

  @Test
  void theEarliestTwentyStay() {
    List<Finding> many =
        IntStream.range(0, 50).mapToObj(i -> finding("kind-" + i, ALL, i, 1, 0)).toList();
    assertThat(Findings.merge(many, List.of())).isEqualTo(many.subList(0, Findings.MAX_ENTRIES));
  }

  private static List<Finding> draw(Random random) {
    return Stream.generate(
            () -> {
              int from = random.nextInt(4);
              List<String> copies = ALL.subList(from, from + 1 + random.nextInt(4 - from));
              return finding(
                  "kind-" + random.nextInt(2),
                  copies,
                  random.nextInt(4),
                  1 + random.nextInt(3),
                  random.nextInt(3));
            })
        .limit(random.nextInt(5))
        .toList();
  }

  private static Finding finding(
      String kind, List<String> copies, long version, long count, long second) {
    Map<String, String> read = new TreeMap<>();
    ALL.forEach(copy -> read.put(copy, "2"));
    return new Finding(
        kind + "-" + version,
        kind,
        Check.COMMITS,
        "",
        copies,
        version,
        true,
        version - 1,
        version,
        count,
        List.of(),
        List.of(new Finding.Account(version, 1L, read)),
        List.of(),
        Instant.ofEpochSecond(second),
        Instant.ofEpochSecond(second + 1),
        List.of(),
        List.of());
  }
}
