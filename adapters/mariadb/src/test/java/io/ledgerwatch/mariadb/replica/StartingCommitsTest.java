package io.ledgerwatch.mariadb.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartingCommitsTest {
  private static final String AT_START = "a:1-10,b:1-5";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a clone before the run|a:1-7,b:1-5|0",
        "a clone during the run|a:1-90,b:1-5,c:1-40|0",
        "a new origin|a:1-7,x:1-3|3",
        "more of a known origin|b:1-9:12|5"
      })
  void onlyWhatCameWithNoRowsIsDeclared(String what, String unlogged, long count) {
    assertThat(declared(unlogged)).as(what).isEqualTo(count);
  }

  @Test
  @KnownIssue(
      value = "GTIDs that are added to gtid_purged after a clone in mid-run shift its positions",
      failsWith = "declared after a clone.*but was: 0L")
  void gtidsThatAreDeclaredAfterACloneDoNotCount() {
    assertThat(declared("a:1-90,b:1-5,x:1-3")).as("declared after a clone").isEqualTo(3);
  }

  @Test
  void eachResetCountsNoLessThanTheMemberCanHaveHad() {
    StartingCommits start = StartingCommits.parse("0-9-500,0-1-600,7-4-30;1;2;3");
    GtidSet first = start.mostBefore(Gtid.ofMariadb("0-2-901"));
    GtidSet second = start.mostBefore(Gtid.ofMariadb("0-1-903"));

    assertThat(first.containsAll(GtidSet.parse("0-9-500,0-1-700,0-3-800,0-2-900,7-4-30"))).isTrue();
    assertThat(second.containsAll(first.with(GtidSet.parse("0-2-902")))).isTrue();
    assertThat(second.contains(Gtid.ofMariadb("0-1-903"))).isFalse();
  }

  private static long declared(String unlogged) {
    return StartingCommits.parse(AT_START)
        .declared(GtidSet.parse(unlogged), GtidSet.parse(AT_START + "," + unlogged))
        .size();
  }
}
