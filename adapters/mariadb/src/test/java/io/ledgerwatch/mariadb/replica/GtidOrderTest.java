package io.ledgerwatch.mariadb.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.CommitEvents;
import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GtidOrderTest {
  private static final GroupNumbers ONE_PRIMARY = new GroupNumbers("g:", true);
  private static final GroupNumbers ALL_WRITE = new GroupNumbers("g:", false);

  private final Reigns reigns = new Reigns();
  private final Map<String, GtidPlace> heads = new HashMap<>();
  private final List<Long> positions = new ArrayList<>();
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicBoolean allWrite = new AtomicBoolean();
  private String name = "g:";
  private final GtidNotes notes =
      new GtidNotes(heads::get, () -> 0, allWrite::get, () -> name, reigns);
  private GtidOrder order;

  @Test
  void aLostCommitKeepsItsNameThoughAnotherTakesItsCount() {
    open("a:1-10", GroupNumbers.NO_GROUP);
    log("a:", 11, 12);
    open("a:1-10", GroupNumbers.NO_GROUP);
    log("b:", 1, 2);
    log("a:", 11);

    assertThat(positions.stream().map(Reign::count)).containsExactly(11L, 12L, 11L, 12L, 13L);
    assertThat(names()).containsExactly("a:11", "a:12", "b:1", "b:2", "a:11");
  }

  @Test
  void mariadbsPositionsRiseThroughAnErrantCommitAndAPromotion() {
    open("[0-1-10]", GroupNumbers.NO_GROUP);
    log("0-2-", 11, 12);
    log("0-1-", 11);
    log("0-3-", 12);

    assertThat(positions).isSorted().doesNotHaveDuplicates();
    assertThat(names()).containsExactly("0-2-11", "0-2-12", "0-1-11", "0-3-12");
  }

  @Test
  void aGroupsCommitsWaitForLowerNumbersHoweverLongThoseTake() {
    open("g:1-10", ALL_WRITE);
    log("g:", LongStream.rangeClosed(12, 5000).toArray());
    idle(60);
    assertThat(positions).isEmpty();

    log("g:", 11);
    assertThat(names()).hasSize(4990).startsWith("g:11", "g:12").endsWith("g:5000");
  }

  @Test
  void aNewPrimarysBlockFollowsTheLastOfTheOldOneAndSoDoesTheWayBack() {
    open("g:1-10", ONE_PRIMARY);
    log("g:", 1_000_002, 1_000_001, 11);
    idle(3);
    log("g:", 12, 1_000_003, 13);
    idle(3);

    assertThat(names())
        .containsExactly("g:11", "g:1000001", "g:1000002", "g:1000003", "g:12", "g:13");
  }

  @Test
  void primariesThatTakeTurnsKeepTheirOrderHoweverFastTheBinlogIsRead() {
    open("g:1-10", ONE_PRIMARY);
    order.madeBy(1, 0);
    log("g:", 11);
    order.madeBy(2, 0);
    log("g:", 1_000_002, 1_000_001);
    order.madeBy(1, 0);
    log("g:", 13, 12);
    idle(3);

    assertThat(names()).containsExactly("g:11", "g:1000001", "g:1000002", "g:12", "g:13");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aPrimaryThatIsDealtLowerNumbersKeepsItsOrderWhetherOrNotItsReaderIsBehind(int seconds) {
    open("g:1-10", ONE_PRIMARY);
    order.madeBy(1, 0);
    log("g:", 11);
    order.madeBy(2, 0);
    log("g:", 1_000_002, 1_000_001);
    idle(seconds);
    log("g:", 12, 1_000_003, 14, 13);
    idle(6);

    assertThat(names())
        .containsExactly("g:11", "g:1000001", "g:1000002", "g:1000003", "g:12", "g:13", "g:14");
  }

  @Test
  void aGroupsNewNameIsSortedByAFeedThatWasOpenedUnderTheOldOne() {
    open("g:1-10", ALL_WRITE);
    log("g:", 11);
    name = "h:";
    log("h:", 2, 3);
    idle(60);
    log("h:", 1);

    assertThat(names()).containsExactly("g:11", "h:1", "h:2", "h:3");
  }

  @Test
  void aGroupsOldNameIsSortedByAFeedThatIsOpenedUnderTheNewOne() {
    open("f:1-10", ALL_WRITE);
    log("f:", LongStream.rangeClosed(12, 1000).toArray());
    log("f:", 11);
    log("g:", 2, 1);

    assertThat(names()).startsWith("f:11", "f:12").endsWith("f:1000", "g:1", "g:2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void anotherOriginKeepsItsPlaceInANewBlockThoughItHasAGap(int seconds) {
    open("g:1-10", ONE_PRIMARY);
    order.madeBy(2, 0);
    log("g:", 1_000_001);
    idle(seconds);
    log("x:", 5);
    idle(seconds);
    log("g:", 1_000_002);
    idle(3);

    assertThat(names()).containsExactly("g:1000001", "x:5", "g:1000002");
  }

  @Test
  @KnownIssue(
      value = "a new primary's block that is near the old one's last number looks out of turn",
      failsWith = "could not find the following elements.*g:1000001")
  void aNewPrimarysBlockIsReadThoughTheOldOneWasNearlyUsedUp() {
    open("g:1-999500", ONE_PRIMARY);
    order.madeBy(1, 0);
    log("g:", 999_501);
    order.madeBy(2, 0);
    log("g:", 1_000_001, 1_000_002);
    idle(60);

    assertThat(names()).containsExactly("g:999501", "g:1000001", "g:1000002");
    assertThat(ONE_PRIMARY.settled(GtidSet.parse("g:1-999501:1000001-1000002"))).isEqualTo(999_503);
  }

  @Test
  void blocksAreReadOnlyUpToWhereASecondMemberWritesBesideTheFirst() {
    open("g:1-10", ONE_PRIMARY);
    allWrite.set(true);
    order.madeBy(1, 0);
    log("g:", 11, 12);
    order.madeBy(2, 0);
    log("g:", 1_000_002, 1_000_001);
    idle(3);

    assertThat(notes.firstWithoutRows(0, Long.MAX_VALUE).map(first -> first.gtid().toString()))
        .contains("g:1000001");
    assertThat(notes.firstEditWithoutRows(0)).isEmpty();
  }

  @Test
  void aCommitThatOneMemberLostBetweenTwoSwitchesIsMissingFromItsHistoryAlone() {
    List<List<String>> histories = new ArrayList<>();
    for (long[] ofTheSecond :
        List.of(new long[] {1_000_001, 1_000_002, 1_000_003}, new long[] {1_000_001, 1_000_003})) {
      positions.clear();
      open("g:1-10", ONE_PRIMARY);
      order.madeBy(2, 0);
      log("g:", ofTheSecond);
      order.madeBy(1, 0);
      log("g:", 11);
      idle(3);
      histories.add(names());
    }

    assertThat(histories)
        .containsExactly(
            List.of("g:1000001", "g:1000002", "g:1000003", "g:11"),
            List.of("g:1000001", "g:1000003", "g:11"));
  }

  @Test
  void aFileThatBeginsAmongSwappedCommitsGivesThePositionsOfAWholeStream() {
    open("g:1-10:12", ONE_PRIMARY);
    log("g:", 13);
    rotate("g:1-10:12-13", true);
    log("g:", 11, 14);
    rotate("g:1-14", false);

    assertThat(names()).containsExactly("g:13", "g:14");
    assertThat(positions.stream().map(Reign::count)).containsExactly(13L, 14L);
    assertThat(ONE_PRIMARY.settled(GtidSet.parse("g:1-10:12"))).isEqualTo(10);
    assertThat(ONE_PRIMARY.settled(GtidSet.parse("g:1-10:1000001-1000002:1000004"))).isEqualTo(12);
  }

  @Test
  void commitsThatOnlyTheNextFilesHeadListsAreCollected() {
    open("a:1-10", GroupNumbers.NO_GROUP);
    log("a:", 11);
    assertCollected(() -> rotate("a:1-15", false));
  }

  @Test
  void numbersThatMariadbSkipsAreCollectedOnlyAfterARestart() {
    open("[0-1-10]", GroupNumbers.NO_GROUP);
    rotate("[0-1-10]", false);
    log("0-1-", 15);
    rotate("[0-1-15]", true);
    log("0-2-", 16);
    rotate("[0-1-15,0-2-16]", true);

    assertCollected(() -> log("0-2-", 18));
    assertThat(names()).containsExactly("0-1-15", "0-2-16");
  }

  private void open(String before, GroupNumbers group) {
    GtidPlace start = new GtidPlace("first", 4, GtidSet.parse(before), false, null);
    long after = Reign.end(group.filled(start.before()).size());
    order = new GtidOrder(start, after, group, notes, nanos::get);
  }

  private void rotate(String before, boolean restarted) {
    String file = "log." + heads.size();
    heads.put(file, new GtidPlace(file, 4, GtidSet.parse(before), restarted, null));
    order.rotated(file, restarted);
  }

  private void log(String origin, long... numbers) {
    for (long number : numbers) {
      Gtid gtid = new Gtid(origin, number);
      if (order.begins(gtid, 0)) {
        order
            .ends(
                gtid,
                new CommitEvents(
                    new Database(Product.MYSQL, "bank"), (table, map) -> Optional.empty()))
            .forEach(commit -> positions.add(commit.position()));
      }
    }
  }

  private void idle(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nanos.addAndGet(Duration.ofSeconds(1).toNanos());
      order.idles().forEach(commit -> positions.add(commit.position()));
    }
  }

  private List<String> names() {
    return positions.stream().map(at -> reigns.at(at).orElseThrow().toString()).toList();
  }

  private static void assertCollected(Runnable step) {
    assertThatThrownBy(step::run)
        .matches(failure -> StoreException.of(failure).kind() == StoreException.Kind.COLLECTED);
  }
}
