package io.ledgerwatch.harness.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.search.CapturedHistory;
import io.ledgerwatch.audit.search.WindowSearch;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * One window on two members that have positions of their own. Transfers from 100 on are aborted.
 */
class WindowSearchTest {
  private static final Bank BANK = new Bank(1, 1000, 100_000, 0, 5);
  private static final Workload INTENTS = new Workload(BANK);
  private static final long STREAM = Streams.id(1, 1);

  @Test
  void everyAbortedTransferThatOneCopyKeepsIsCounted() {
    assertThat(
            findings(
                side("a", true, 0),
                side(
                    "b",
                    true,
                    LongStream.concat(LongStream.range(100, 147), LongStream.of(0)).toArray())))
        .singleElement()
        .returns("aborted-commit", Finding::kind)
        .returns(List.of("b"), Finding::copies)
        .returns(47L, Finding::count);
  }

  @Test
  void aCopyThatWentOnWithoutTheHeartbeatIsNoWitnessOfWhatCameBeforeIt() {
    assertThat(findings(side("a", true, 0, 1), side("b", false, 0, 2)))
        .singleElement()
        .returns(List.of("b"), Finding::copies)
        .extracting(Finding::summary)
        .asString()
        .endsWith("or was lost again before it was read.");
  }

  @Test
  void oneThatShowsTheHeartbeatIs() {
    assertThat(findings(side("a", true, 0), side("b", true, 0, 2)))
        .singleElement()
        .returns(List.of("a"), Finding::copies);
  }

  private static WindowSearch.Side side(String copy, boolean withHeartbeat, long... sequences) {
    Changes changes = new Changes(0);
    for (int i = 0; i < sequences.length; i++) {
      long position = 11L + i;
      Receipt receipt = INTENTS.draw(STREAM, sequences[i]);
      receipt.forEachLeg(
          (key, by) -> changes.add(position, key, Decimal.bytes(100), Decimal.bytes(100 + by)));
      changes.add(
          position,
          Streams.slotKey(STREAM, sequences[i], 256),
          null,
          receipt.text().getBytes(UTF_8));
    }
    if (withHeartbeat) {
      changes.add(99, Heartbeat.KEY, null, "2 7 10".getBytes(UTF_8));
    }
    CapturedHistory history = new CapturedHistory(new Capture(List.of(), List.of(changes)));
    return new WindowSearch.Side(
        copy, history, StepExhibit.Grain.POSITION, copy.equals("a"), false, false, 99, List.of());
  }

  private static List<Transfer> logged(List<TransferId> ids) {
    return ids.stream()
        .map(id -> INTENTS.draw(STREAM, id.sequence()))
        .map(
            one ->
                Transfer.of(
                    STREAM,
                    one,
                    one.sequence() < 100 ? Outcome.COMMITTED : Outcome.ABORTED,
                    0,
                    false))
        .toList();
  }

  private static List<Finding> findings(WindowSearch.Side... sides) {
    WindowSearch search = new WindowSearch(BANK, List.of(sides), 10, List.of(), Set.of());
    List<Filing> filings =
        new AppliedAborts(
                ids -> CompletableFuture.completedFuture(logged(ids)), search, Runnable::run)
                .count(
                    search.exhibits(logged(search.involved()), new CapturedHistory(new Capture())))
                .join()
                .stream()
                .map(
                    one ->
                        new Filing(one, Check.AGREEMENT, Instant.EPOCH, Instant.EPOCH, List.of()))
                .toList();
    Judge judge = new Judge(new Setting(BANK, List.of("a", "b"), false, true));
    return Grouping.entries(judge, filings, SearchExtent.NONE).stream()
        .map(Grouping.Entry::finding)
        .toList();
  }
}
