package io.ledgerwatch.mariadb.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.binlog.Gtid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GtidSetTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|0",
        "a:1-5|5",
        "a:1-5:7, b:3|7",
        "a:1-5:tag:1-2|7",
        "a:1-5,a:3-9:20|10",
        "[0-1-5,0-2-9]|14",
        "[]|0"
      })
  void itsSizeIsReadFromEitherServersText(String text, long size) {
    assertThat(GtidSet.parse(text).size()).isEqualTo(size);
  }

  @Test
  void aCommitThatClosesAHoleJoinsTwoIntervals() {
    GtidSet set = GtidSet.parse("a:1-5:7-9");
    assertThat(set.containsAll(GtidSet.parse("a:4-8"))).isFalse();

    set.add(new Gtid("a:", 6));

    assertThat(set.containsAll(GtidSet.parse("a:4-8"))).isTrue();
    assertThat(set.firstLacking(new Gtid("a:", 1))).isEqualTo(10);
  }
}
