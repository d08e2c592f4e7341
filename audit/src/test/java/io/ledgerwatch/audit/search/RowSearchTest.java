package io.ledgerwatch.audit.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowSearchTest {
  /** The row stays at 100, while the history lowers it by one at 20, 30, 40 and 50. */
  @ParameterizedTest
  @CsvSource({"primary, 50", "sink, 10"})
  void aChangeShowsThatARowWasRightOnlyIfItIsTheCopysOwn(String copy, long goodThrough) {
    Judge judge =
        new Judge(
            new Setting(
                new Bank(1, 8, 800, 0, 5),
                List.of("primary", "sink"),
                false,
                true,
                List.of("sink")));
    RowExhibit row = new RowExhibit(copy, 7, List.of(seen(Source.CHECKED, copy, 10, 100)));
    for (int at = 20, was = 100; at <= 50; at += 10, was--) {
      row =
          RowSearch.extend(
              judge,
              row,
              List.of(seen(Source.BEFORE, copy, at, was), seen(Source.AFTER, copy, at, was - 1)),
              seen(Source.READ, copy, at + 5, 100));
    }
    assertThat(judge.anomalies(row).get(0).goodThrough()).isEqualTo(copy.equals("sink") ? 10 : 54);
    row = RowSearch.extend(judge, row, List.of(), seen(Source.LATER_READ, copy, 60, 100));

    assertThat(row.observations()).hasSizeLessThan(7);
    assertThat(judge.anomalies(row))
        .singleElement()
        .satisfies(fault -> assertThat(fault.goodThrough()).isEqualTo(goodThrough))
        .satisfies(fault -> assertThat(fault.badAt()).isEqualTo(55));
  }

  private static Observation seen(Source source, String copy, long position, int balance) {
    return new Observation(source, copy, position, true, Integer.toString(balance));
  }

  @Test
  void aLongHistoryOfOneRowIsCondensedToTheEndsOfItsRuns() {
    Changes all = new Changes(8);
    for (int version = 1; version <= 100; version++) {
      int damage = version > 60 ? 1000 : 0;
      all.add(version, 4, Decimal.bytes(damage + version - 1), Decimal.bytes(damage + version));
    }

    assertThat(RowSearch.changes(new Capture(List.of(), List.of(RowSearch.condensed(all)))))
        .map(change -> change.own() + ": " + change.before() + " " + change.after())
        .containsExactly(
            "1: 0 1", "59: 1 59", "60: 59 60", "61: 1060 1061", "99: 1061 1099", "100: 1099 1100");
  }
}
