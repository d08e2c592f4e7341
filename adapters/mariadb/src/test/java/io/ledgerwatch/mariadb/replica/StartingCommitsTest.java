package io.ledgerwatch.mariadb.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.server.StartNote;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StartingCommitsTest {
  private static final String AT_START = "a:1-10,b:1-5";
  private static final String CLONE = "a:1-90,b:1-5";
  private static final String LOGGED_ELSEWHERE = "c:1-40";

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
  void gtidsThatAreDeclaredAfterACloneDoNotCount() {
    assertThat(look(Unlogged.NONE, "a:1-90,b:1-9,x:1-3", "a:91-99", CLONE).declared().size())
        .as("declared after a clone")
        .isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x:1-3", "b:6-8"})
  void gtidsThatAppearBeforeTheSameBinlogAfterADumpLeaveItInDoubt(String declared) {
    Unlogged earlier = look(Unlogged.NONE, CLONE, "a:91", "");

    assertThatThrownBy(() -> look(earlier, CLONE + "," + declared, "a:91-99", ""))
        .hasMessageContaining("3 of the GTIDs in its gtid_purged");
  }

  @Test
  void aNewProcessDoesNotCountGtidsOfAnOriginThatNoMemberHasLogged() {
    assertThatThrownBy(() -> look(Unlogged.NONE, CLONE + ",x:1-3", "a:91-99", ""))
        .hasMessageContaining("3 of the GTIDs in its gtid_purged");
  }

  @Test
  void aDumpMayBringTheCommitsOfALaterSourceThatAnotherMemberHasLogged() {
    assertThat(look(Unlogged.NONE, CLONE + "," + LOGGED_ELSEWHERE, "a:91-99", "").copied().size())
        .isEqualTo(135);
  }

  @Test
  void whatALaterDumpBroughtIsNotDeclared() {
    Unlogged earlier = look(Unlogged.NONE, CLONE, "a:91", CLONE);

    assertThat(look(earlier, "a:1-200,b:1-5", "a:201", CLONE).copied().size()).isEqualTo(205);
  }

  @Test
  void aClusterThatHasHadManySourcesIsNotedByItsLast() {
    String former =
        IntStream.range(0, 60)
            .mapToObj(i -> new UUID(0, i) + ":1-99")
            .collect(Collectors.joining(","));
    String note = StartingCommits.note(former + ",a:1-10", "a:", List.of("1", "2"));
    ToLongFunction<String> counted =
        unlogged ->
            Unlogged.NONE
                .then(
                    GtidSet.parse(unlogged),
                    GtidSet.parse(unlogged + ",a:1-50"),
                    StartingCommits.parse(note),
                    Optional.empty(),
                    GtidSet::new)
                .copied()
                .size();

    assertThat(StartNote.COMMITS.clause(Map.of(StartNote.COMMITS, note))).contains("a:1-10");
    assertThat(counted.applyAsLong(former + ",x:1-3")).isEqualTo(counted.applyAsLong(former));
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
    return look(Unlogged.NONE, unlogged, AT_START, "").declared().size();
  }

  private static Unlogged look(Unlogged earlier, String unlogged, String logged, String cloned) {
    return earlier.then(
        GtidSet.parse(unlogged),
        GtidSet.parse(unlogged + "," + logged),
        StartingCommits.parse(AT_START),
        Optional.of(cloned).filter(text -> !text.isEmpty()).map(GtidSet::parse),
        () -> GtidSet.parse(LOGGED_ELSEWHERE));
  }
}
