package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.UnreadableEvidenceException;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Filings;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.sim.schedule.AbsentCopySchedule;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.TwoBugsSchedule;
import io.ledgerwatch.harness.sim.store.Cluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Grouping and merging, on the exhibits that nodes really held in simulated runs: every version of
 * each, also those that a fuller one replaced.
 */
class GroupingPropertiesTest {
  private record Sample(long seed, Setting setting, SearchExtent coverage, List<Filing> filings) {}

  private static final int ROUNDS = 10;
  private static List<Sample> samples;

  @BeforeAll
  static void play() {
    samples =
        LongStream.rangeClosed(1, 40)
            .parallel()
            .mapToObj(GroupingPropertiesTest::sample)
            .filter(one -> !one.filings.isEmpty())
            .toList();
  }

  @Test
  void theSamplesHoldEveryKindOfExhibitThatASearchMakes() {
    assertThat(
            samples.stream()
                .flatMap(sample -> sample.filings.stream())
                .<Class<?>>map(one -> one.exhibit().getClass()))
        .contains(StepExhibit.class, PlacementExhibit.class, RowExhibit.class, LossExhibit.class);
  }

  @Test
  void mergingDoesNotDependOnOrderAssociationOrRepeats() {
    for (Sample sample : samples) {
      Judge judge = new Judge(sample.setting);
      List<Filing> whole = Filings.merge(judge, sample.filings, List.of());
      Random random = new Random(sample.seed);
      for (int round = 0; round < ROUNDS; round++) {
        List<List<Filing>> sets = new ArrayList<>(sample.filings.stream().map(List::of).toList());
        sets.add(sets.get(random.nextInt(sets.size())));
        while (sets.size() > 1) {
          sets.add(
              Filings.merge(
                  judge,
                  sets.remove(random.nextInt(sets.size())),
                  sets.remove(random.nextInt(sets.size()))));
        }
        assertThat(gist(judge, sets.get(0), sample.coverage))
            .as("seed %d", sample.seed)
            .isEqualTo(gist(judge, whole, sample.coverage));
        assertThat(sets.get(0).stream().map(Filing::exhibit))
            .as("seed %d", sample.seed)
            .isEqualTo(whole.stream().map(Filing::exhibit).toList());
      }
    }
  }

  @Test
  void groupingDoesNotDependOnOrder() {
    for (Sample sample : samples) {
      Judge judge = new Judge(sample.setting);
      List<Filing> filings = new ArrayList<>(Filings.merge(judge, sample.filings, List.of()));
      List<Grouping.Entry> entries = Grouping.entries(judge, filings, sample.coverage);
      Random random = new Random(sample.seed);
      for (int round = 0; round < ROUNDS; round++) {
        Collections.shuffle(filings, random);
        assertThat(Grouping.entries(judge, filings, sample.coverage))
            .as("seed %d", sample.seed)
            .isEqualTo(entries);
      }
    }
  }

  @Test
  void groupingDoesNotDependOnWhichCopyIsCalledPrimary() throws UnreadableEvidenceException {
    for (Sample sample : samples) {
      Judge judge = new Judge(sample.setting);
      List<Filing> filings = Filings.merge(judge, sample.filings, List.of());
      Finding any = Grouping.entries(judge, filings, sample.coverage).get(0).finding();
      String json =
          new Evidence(Evidence.FORMAT, any, sample.setting, sample.coverage, filings).toJson();
      for (String other : Cluster.COPIES.subList(1, Cluster.COPIES.size())) {
        Evidence renamed = Evidence.parse(swap(json, other));
        Set<String> gist =
            gist(new Judge(renamed.setting()), renamed.filings(), renamed.coverage());
        assertThat(gist.stream().map(line -> swap(line, other)))
            .as("seed %d, with %s", sample.seed, other)
            .containsExactlyInAnyOrderElementsOf(gist(judge, filings, sample.coverage));
      }
    }
  }

  private static String swap(String text, String other) {
    return text.replace("primary", "\0").replace(other, "primary").replace("\0", other);
  }

  /** What each entry concludes, without its times and its wording. */
  private static Set<String> gist(Judge judge, List<Filing> filings, SearchExtent coverage) {
    return Grouping.entries(judge, filings, coverage).stream()
        .map(Grouping.Entry::finding)
        .map(
            one ->
                Arrays.asList(
                        one.kind(),
                        one.copies(),
                        one.firstBadCommit(),
                        one.firstProven(),
                        one.goodThrough(),
                        one.badAt(),
                        one.count(),
                        one.unexamined(),
                        one.lost())
                    .toString())
        .collect(Collectors.toSet());
  }

  private static Sample sample(long seed) {
    List<LongFunction<RunSchedule>> kinds =
        List.of(BugSchedule::new, TwoBugsSchedule::new, AbsentCopySchedule::new, LossSchedule::new);
    RunSchedule run = kinds.get((int) (seed % kinds.size())).apply(seed);
    run.play();
    Saved last = run.everSaved.stream().reduce(Saved::merge).orElseThrow();
    List<Filing> filings =
        run.everSaved.stream()
            .flatMap(saved -> saved.facts().filings().stream())
            .distinct()
            .toList();
    return new Sample(seed, last.setting(), last.facts().coverage(), filings);
  }
}
