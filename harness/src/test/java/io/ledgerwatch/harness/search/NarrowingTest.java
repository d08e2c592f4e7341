package io.ledgerwatch.harness.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.search.CapturedHistory;
import io.ledgerwatch.audit.search.WindowSearch;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.check.TalliedRead;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Holds the search of a few slices against that of the whole window. */
class NarrowingTest {
  private static final Bank BANK = new Bank(1, 50, 500_000, 0, 5);
  private static final int COMMITS = 640;
  private static final long STREAM = Streams.id(0, 1);

  private enum Wrong {
    SKIPPED,
    TORN,
    AGAIN_LATER,
    ALSO_EARLIER,
    MOVED,
    TWICE_ON_BOTH
  }

  @Test
  void aFewSlicesGiveTheExhibitsOfTheWholeWindow() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      Wrong wrong = Wrong.values()[round % Wrong.values().length];
      int one = random.nextInt(1, COMMITS);
      int other = random.nextInt(one + 1, COMMITS + 1);
      List<Capture> copies =
          List.of(
              history(wrong == Wrong.TWICE_ON_BOTH ? wrong : null, one, other),
              history(wrong, one, other));
      List<TransferId> suspects =
          wrong == Wrong.TWICE_ON_BOTH ? List.of(new TransferId(STREAM, one)) : List.of();

      Versions cut = Versions.cut(0, COMMITS);
      TalliedRead reading =
          new TalliedRead(
              List.of(Piece.history("a", KeyRange.ALL, 0, COMMITS)), PieceTally.ZERO, List.of());
      Narrowing first =
          Narrowing.of(
              copies.stream()
                  .map(
                      copy ->
                          new Narrowing.Sliced(reading, cut, Tallier.slices(BANK, copy, cut), true))
                  .toList(),
              Long.MAX_VALUE);
      List<TransferId> involved = search(copies, first.versions(reading), suspects).involved();
      Versions versions =
          first.with(first.slicesOf(reading, copies.get(0), involved)).versions(reading);
      WindowSearch few = search(copies, versions, suspects);
      WindowSearch whole = search(copies, Versions.ALL, suspects);

      assertThat(Long.bitCount(versions.chosen())).as("%s", wrong).isLessThanOrEqualTo(5);
      CapturedHistory noSlots = new CapturedHistory(new Capture(List.of(), List.of()));
      assertThat(few.exhibits(List.of(), noSlots))
          .as("%s at %d, %d", wrong, one, other)
          .isNotEmpty()
          .isEqualTo(whole.exhibits(List.of(), noSlots));
      for (TransferId id : whole.involved()) {
        assertThat(few.preceding(id, "b")).isEqualTo(whole.preceding(id, "b"));
      }
    }
  }

  @Test
  void aVersionOutsideTheWindowIsInSomeSlice() {
    Versions cut = Versions.cut(100, 740);
    assertThat(LongStream.of(-5, 101, 110, 111, 740, Long.MAX_VALUE).mapToObj(cut::slice))
        .containsExactly(0, 0, 0, 1, 63, 63);
    assertThat(LongStream.of(Long.MIN_VALUE, 0, Long.MAX_VALUE)).allMatch(Versions.ALL::has);
  }

  private static WindowSearch search(
      List<Capture> copies, Versions versions, List<TransferId> suspects) {
    List<WindowSearch.Side> sides = new ArrayList<>();
    for (Capture copy : copies) {
      Capture some = new Capture(List.of(), List.of(copy.changesIn(KeyRange.ALL, versions)));
      sides.add(
          new WindowSearch.Side(
              sides.isEmpty() ? "a" : "b",
              new CapturedHistory(some),
              StepExhibit.Grain.POSITION,
              true,
              true,
              false,
              COMMITS,
              List.of()));
    }
    return new WindowSearch(BANK, sides, 0, suspects, Set.of());
  }

  /** Transfer n is at version n, but for what is wrong at two versions. */
  private static Capture history(Wrong wrong, int one, int other) {
    Changes changes = new Changes(64);
    for (int version = 1; version <= COMMITS; version++) {
      if (version != one || (wrong != Wrong.SKIPPED && wrong != Wrong.MOVED)) {
        apply(changes, version, version, version == one && wrong == Wrong.TORN);
      }
      if (version == one && wrong == Wrong.ALSO_EARLIER) {
        apply(changes, version, other, false);
      } else if (version == other
          && (wrong == Wrong.AGAIN_LATER || wrong == Wrong.MOVED || wrong == Wrong.TWICE_ON_BOTH)) {
        apply(changes, version, one, false);
      }
    }
    return new Capture(List.of(), List.of(changes));
  }

  private static void apply(Changes changes, long version, long sequence, boolean torn) {
    Receipt receipt = new Receipt(sequence, sequence % 25, 25 + sequence % 25, 3);
    changes.add(version, receipt.from(), Decimal.bytes(100), Decimal.bytes(97));
    if (!torn) {
      changes.add(version, receipt.to(), Decimal.bytes(100), Decimal.bytes(103));
    }
    changes.add(
        version,
        Streams.slotKey(STREAM, sequence, 64),
        null,
        receipt.text().getBytes(StandardCharsets.US_ASCII));
  }
}
