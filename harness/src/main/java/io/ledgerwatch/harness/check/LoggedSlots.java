package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.judge.StoredRule;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.SlotTotals;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a scan of the slots against the log, when neither a copy's history nor the {@link
 * SlotBridge} leads to it from the scan before. That the copies agree proves nothing there, as all
 * may have lost the same receipt.
 */
final class LoggedSlots {
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  /** A log that is whole, and gives only a bound so often, no longer has the records. */
  private static final int MAX_BOUNDS = 3;

  private final Loop loop;
  private final Auditors auditors;
  private final Windows windows;
  private final FactKeeper keeper;
  private final IntentLogReader log;
  private final IntentLogAudit joins;
  private final IntSupplier heartbeatsSent;

  /** For each window that has been dealt with, whether its slots need no further proof. */
  private final NavigableMap<Long, Boolean> proven = new TreeMap<>();

  private @Nullable Lack lack;
  private boolean busy;
  private int bounds;

  /** What one scan lacked, and how many heartbeats had been sent when the log said so. */
  private record Lack(List<Transfer> first, int sent) {}

  private record Answer(Capture scan, IntentLogReader.Loss loss) {}

  LoggedSlots(
      Loop loop,
      Auditors auditors,
      Windows windows,
      FactKeeper keeper,
      IntentLogReader log,
      IntentLogAudit joins,
      IntSupplier heartbeatsSent) {
    this.loop = loop;
    this.auditors = auditors;
    this.windows = windows;
    this.keeper = keeper;
    this.log = log;
    this.joins = joins;
    this.heartbeatsSent = heartbeatsSent;
  }

  /** Whether a scan has lacked a receipt, and none that can confirm that has been ordered. */
  boolean wantsAScan(int sent, int lastScanSent) {
    return lack != null && lastScanSent <= lack.sent && lack.sent < sent && keeper.facts().clean();
  }

  /**
   * The totals of a window whose scans agree, or nothing while the audit must wait there. Under
   * load a scan gets one try, and the proof stays owed if that fails.
   */
  Optional<SlotTotals> clear(Window window, SlotTotals totals, boolean closing) {
    Long since = totals.unprovenSince();
    if (since == null || keeper.facts().suspicion() != null) {
      return Optional.of(totals);
    }
    proven.headMap(windows.verified().ordinal()).clear();
    Boolean result = proven.get(window.ordinal());
    Join.State join = joins.savedAt(window).orElse(null);
    if (result != null || join == null) {
      return Optional.of(Boolean.TRUE.equals(result) ? totals.proven() : totals);
    }
    if (!busy) {
      busy = true;
      long askedAt = loop.nanoTime();
      loop.when(
          ask(window, join),
          (answer, failure) -> {
            Futures.crashOn(failure);
            answer.ifPresent(one -> judge(window, since, one));
            if (closing && !proven.containsKey(window.ordinal())) {
              loop.schedule(BETWEEN_TRIES, () -> tried(window, answer.isPresent(), askedAt));
            } else {
              proven.putIfAbsent(window.ordinal(), false);
              busy = false;
            }
          });
    }
    return Optional.empty();
  }

  private CompletableFuture<Optional<Answer>> ask(Window window, Join.State join) {
    TalliedRead read =
        auditors.layout().members().stream()
            .flatMap(member -> Stream.ofNullable(window.slots.get(member)))
            .findFirst()
            .orElseThrow();
    return auditors
        .patience()
        .within(loop, LIMIT, auditors.captured(read.pieces(), KeyRange.ALL))
        .thenCompose(
            scan -> {
              if (scan.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              return log.lostInAnySlot(scan.get().reached(ring()), join.floors())
                  .thenApply(loss -> Optional.of(new Answer(scan.get(), loss)));
            });
  }

  /**
   * Another leader may have had a stream retired that went on after this scan. So a lack counts
   * only if it is seen again, at a heartbeat that was sent after the log had told of it.
   */
  private void judge(Window window, long since, Answer answer) {
    IntentLogReader.Loss loss = answer.loss;
    Lack before = lack;
    if (loss.transfers() == 0) {
      if (loss.exact()) {
        proven.put(window.ordinal(), true);
        lack = null;
      }
      return;
    }
    proven.put(window.ordinal(), false);
    if (before != null && window.sent <= before.sent) {
      return;
    }
    lack = new Lack(loss.first(), heartbeatsSent.getAsInt());
    if (before != null && before.first.isEmpty() && loss.first().isEmpty()) {
      keeper.suspect(Check.CONTINUITY, windows.position(window));
    } else if (before != null) {
      loss.first().stream()
          .filter(before.first::contains)
          .findFirst()
          .ifPresent(lost -> file(window, since, lost, answer.scan));
    }
  }

  private void tried(Window window, boolean hadRows, long askedAt) {
    busy = false;
    if (!hadRows) {
      proven.put(window.ordinal(), false);
    } else if (lack == null && joins.polledWholeSince(askedAt) && ++bounds >= MAX_BOUNDS) {
      proven.put(window.ordinal(), true);
      keeper.ruleOutPass(
          new Reason(
              ReasonCode.HISTORY_LOST,
              "After a gap in every copy's history, the log no longer had the records against which"
                  + " to check the slots. Set keep_log = true to keep them."));
    }
  }

  /**
   * The first slot in a window's scans that lacks a transfer of the log, on each copy; nothing if
   * the log cannot say. The scans must be alike.
   */
  CompletableFuture<List<Exhibit>> firstLacking(Window window, long since) {
    return joins
        .savedAt(window)
        .map(join -> ask(window, join))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
        .thenApplyAsync(
            answer ->
                answer
                    .filter(one -> !one.loss.first().isEmpty())
                    .map(one -> lacking(window, since, one.loss.first().get(0), one.scan))
                    .orElse(List.of()),
            loop);
  }

  private void file(Window window, long since, Transfer lost, Capture scan) {
    keeper.file(
        lacking(window, since, lost, scan),
        Check.CONTINUITY,
        keeper.now(),
        List.of("No copy's history led to its slots, so held two scans of them against the log."));
  }

  private List<Exhibit> lacking(Window window, long since, Transfer lost, Capture scan) {
    long key = Streams.slotKey(lost.stream(), lost.sequence(), ring());
    String held = RowSearch.values(scan).get(key);
    String due = lost.receipt().text();

    return window.slots.keySet().stream()
        .<Exhibit>map(
            copy ->
                new StoredRowExhibit(
                    copy, key, held, true, StoredRule.LOG, due, since, Finding.UNBOUNDED))
        .toList();
  }

  private int ring() {
    return keeper.judge().setting().slots();
  }
}
