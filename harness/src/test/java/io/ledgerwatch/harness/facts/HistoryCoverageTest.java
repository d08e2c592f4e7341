package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.facts.CopyCoverage.Point;
import io.ledgerwatch.harness.facts.CopyCoverage.Stretch;
import io.ledgerwatch.wire.Json;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Heartbeat n is at version 10 n, after n transfers. */
class HistoryCoverageTest {
  private static final HistoryCoverage OPENED = HistoryCoverage.openedAt(progress(3));

  @Test
  void theOpeningCoversEveryCopyThroughItsHeartbeatAndNoFurther() {
    assertThat(doubts(OPENED, 3)).isEmpty();
    assertThat(doubts(OPENED, 4)).hasSize(2).allMatch(text -> text.contains("between 30 and 40"));
  }

  @Test
  void progressOfWhichNothingIsKnownIsAGap() {
    assertThat(doubts(HistoryCoverage.NONE, 5))
        .hasSize(2)
        .allMatch(text -> text.contains("between 0 and 50"));
    assertThat(HistoryCoverage.NONE.doubts(null, Facts.NONE)).isEmpty();
  }

  @Test
  void oneWindowOfOneCopyBarsAPassUntilAnotherLeaderCoversIt() {
    HistoryCoverage cutOff = all(OPENED, on("a", 3, 9), on("b", 3, 5), on("b", 6, 9));

    assertThat(cutOff.doubts(null, Facts.of(progress(9))))
        .singleElement()
        .matches(reason -> reason.code() == ReasonCode.HISTORY_LOST)
        .extracting(Reason::text)
        .asString()
        .startsWith("b ")
        .contains("between 50 and 60");
    assertThat(doubts(cutOff.merge(on("a", 5, 6)), 9)).hasSize(1);
    assertThat(doubts(cutOff.merge(on("b", 5, 6)), 9)).isEmpty();
  }

  @Test
  void theReasonSaysWhetherTheAdapterOrTheStoreMustChange() {
    assertThat(OPENED.lost("a", 1, 2, "").text()).contains("Store.state");
    assertThat(
            OPENED
                .merge(HistoryCoverage.of("a", CopyCoverage.serving("", 1)))
                .lost("a", 1, 2, "")
                .text())
        .contains("Store.state");
    assertThat(
            OPENED
                .merge(HistoryCoverage.of("a", CopyCoverage.serving("h", 1)))
                .lost("a", 1, 2, "")
                .text())
        .contains("was not replaced");
  }

  @Test
  void theReasonHasTheStoresWordsForThatGapAlone() {
    HistoryCoverage swapped =
        all(
            OPENED,
            on("a", 3, 9),
            on("b", 3, 5),
            on("b", 6, 9),
            HistoryCoverage.of("b", CopyCoverage.refused(4, "a stale leader was too late")),
            HistoryCoverage.of("b", CopyCoverage.refused(6, "a table was swapped")));

    assertThat(doubts(swapped, 9))
        .singleElement()
        .asString()
        .endsWith("The store said: a table was swapped");
    assertThat(swapped.merge(on("b", 5, 6)).on("b").refusals()).isEmpty();
    assertThat(doubts(on("a", 3, 9), 9)).isNotEmpty().asString().doesNotContain("The store said");
  }

  @Test
  void nothingFromTheFirstGapOnCountsAsVerified() {
    HistoryCoverage whole = all(on("a", 3, 5), on("b", 3, 5));
    HistoryCoverage broken = all(on("a", 5, 9), on("b", 5, 6), on("b", 7, 9));
    Facts facts = Facts.of(progress(9));
    HistoryCoverage known = all(OPENED, whole, broken.counted(progress(5), 9));

    assertThat(whole.counted(progress(3), 5)).isEqualTo(whole);
    assertThat(known.verifiedOf(9, facts)).isEqualTo(5);
    assertThat(known.merge(on("b", 6, 7)).verifiedOf(9, facts)).isEqualTo(9);
    assertThat(all(OPENED, broken.counted(progress(5), 9)).verifiedOf(9, facts)).isZero();
    assertThat(all(OPENED, whole, broken).verifiedOf(9, facts))
        .as("an earlier release's")
        .isEqualTo(9);
  }

  @Test
  void onlyTheFirstCountsAreKept() {
    HistoryCoverage all = HistoryCoverage.NONE;
    for (int window = 1; window < 100; window++) {
      all = all.merge(on("a", 0, 0).counted(progress(window), window + 1));
    }

    assertThat(all.transfersBefore()).hasSize(16).containsKey(1L);
  }

  @Test
  void aStretchThatNoMemberShowedIsNamedAsSuch() {
    assertThat(OPENED.lost("a", 1, 2, CopyCoverage.UNSHOWN).text()).contains("no member's history");
  }

  @Test
  void aCopyThatTheProgressOrTheCoverageLacksWasNeverAudited() {
    assertThat(OPENED.undone("a", Facts.of(progress(3)))).isEmpty();
    assertThat(HistoryCoverage.NONE.undone("a", Facts.of(progress(3)))).hasSize(1);
    assertThat(on("c", 0, 3).undone("c", Facts.of(progress(3)))).hasSize(1);
  }

  @Test
  void onlyTheFirstRefusalsAreKept() {
    CopyCoverage all = CopyCoverage.NONE;
    for (long window = 9; window > 0; window--) {
      all = all.merge(CopyCoverage.refused(window, "purged"));
    }

    assertThat(all.refusals()).containsOnlyKeys(1L, 2L, 3L, 4L);
  }

  @Test
  void onlyANewTokenMakesAReplacement() {
    CopyCoverage old = CopyCoverage.serving("old", 10);

    assertThat(old.isReplacement("new", 50)).isTrue();
    assertThat(old.isReplacement("old", 50)).isFalse();
    assertThat(old.isReplacement("old", 10)).isFalse();
    assertThat(old.isReplacement("", 50)).isFalse();
    assertThat(CopyCoverage.NONE.isReplacement("first", 50)).isFalse();
  }

  @Test
  void aTokenExcusesOnlyWhatItNeverServed() {
    CopyCoverage reseeded =
        CopyCoverage.serving("old", 10)
            .merge(CopyCoverage.serving("new", 50))
            .merge(CopyCoverage.serving("new", 70));

    assertThat(reseeded.isReplacement("new", 50)).as("as the next leader finds it").isTrue();
    assertThat(reseeded.isReplacement("new", 51)).isFalse();
  }

  @Test
  void fromItsThirdReplacementOnHalfOfACopyMustHaveBeenRead() {
    assertThat(doubts(replaced(9, 2, 10), 10)).isEmpty();
    assertThat(doubts(replaced(9, 3, 5), 10)).isEmpty();
    assertThat(doubts(replaced(9, 3, 6), 11))
        .singleElement()
        .asString()
        .startsWith(
            "a was replaced 3 times or more, so its history showed only 5 of 11 transfers.");
  }

  @Test
  void theLatestCountOfUnreadTransfersStandsAndNoReplacementCountsTwice() {
    HistoryCoverage latest = replaced(9, 3, 6);

    for (HistoryCoverage other : List.of(replaced(8, 4, 7), replaced(9, 2, 6), replaced(9, 3, 5))) {
      assertThat(latest.merge(other)).isEqualTo(other.merge(latest)).isEqualTo(latest);
    }
  }

  @Test
  void theOldestTokensAreForgotten() {
    CopyCoverage many =
        IntStream.rangeClosed(0, CopyCoverage.MAX_TOKENS)
            .mapToObj(i -> CopyCoverage.serving("history " + i, i))
            .reduce(CopyCoverage.NONE, CopyCoverage::merge);

    assertThat(many.served()).hasSize(CopyCoverage.MAX_TOKENS).doesNotContainKey("history 0");
  }

  @Test
  void leadersThatPlaceAHeartbeatDifferentlyStillAgree() {
    CopyCoverage one = CopyCoverage.covering(new Point(1, 10), new Point(2, 20));
    CopyCoverage other = CopyCoverage.covering(new Point(1, 9), new Point(2, 19));

    assertThat(one.merge(other)).isEqualTo(other.merge(one));
  }

  @Test
  void gapsAreExactlyTheWindowsThatNobodyCoveredInAnyOrderOfMerges() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      int end = random.nextInt(30);
      BitSet missing = new BitSet();
      missing.set(1, end + 1);
      List<CopyCoverage> parts = new ArrayList<>();
      for (int left = random.nextInt(12); left > 0; left--) {
        int after = random.nextInt(35);
        int through = after + 1 + random.nextInt(6);
        missing.clear(after + 1, through + 1);
        parts.add(CopyCoverage.covering(point(after), point(through)));
      }
      CopyCoverage merged = parts.stream().reduce(CopyCoverage.NONE, CopyCoverage::merge);
      Collections.shuffle(parts, random);

      BitSet found = new BitSet();
      for (Stretch gap : merged.gaps(point(end))) {
        assertThat(gap.after().window()).isLessThan(gap.through().window());
        found.set((int) gap.after().window() + 1, (int) gap.through().window() + 1);
      }
      assertThat(found).as("seed %d", seed).isEqualTo(missing);
      assertThat(parts.stream().reduce(CopyCoverage.NONE, (a, b) -> b.merge(a).merge(b)))
          .isEqualTo(merged);
    }
  }

  @Test
  void itIsSavedAndSentWhole() {
    HistoryCoverage coverage =
        all(OPENED, on("a", 4, 5), HistoryCoverage.of("b", CopyCoverage.serving("h", 7)));
    String json = Json.MAPPER.writeValueAsString(Facts.of(coverage));

    assertThat(Json.MAPPER.readValue(json, Facts.class).part(HistoryCoverage.NONE))
        .isEqualTo(coverage);
  }

  private static List<String> doubts(HistoryCoverage coverage, long verified) {
    return coverage.doubts(null, Facts.of(progress(verified))).stream().map(Reason::text).toList();
  }

  private static HistoryCoverage replaced(long through, int times, long unread) {
    CopyCoverage count =
        CopyCoverage.of(
            new CopyCoverage.Replaced(
                through, unread, List.of("x", "y", "z", "zz").subList(0, times)));
    return all(OPENED, on("a", 3, 11), on("b", 3, 11), HistoryCoverage.of("a", count));
  }

  private static HistoryCoverage all(HistoryCoverage... parts) {
    return Stream.of(parts).reduce(HistoryCoverage.NONE, HistoryCoverage::merge);
  }

  private static HistoryCoverage on(String copy, long after, long through) {
    return HistoryCoverage.of(copy, CopyCoverage.covering(point(after), point(through)));
  }

  private static Point point(long window) {
    return new Point(window, 10 * window);
  }

  private static Progress progress(long window) {
    return new Progress(
        new Heartbeat(window, 0, 0),
        10 * window,
        Map.of("a", 1L, "b", 1L),
        Tally.ZERO,
        new Join.State(Map.of(), Map.of(), window, 0));
  }
}
