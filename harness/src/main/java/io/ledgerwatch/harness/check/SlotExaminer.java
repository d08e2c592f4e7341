package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.SlotTallier;
import io.ledgerwatch.audit.capture.SlotTally;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.SlotsExhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.audit.search.SlotSearch;
import io.ledgerwatch.audit.search.SlotSearch.Wrong;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.RunEpochs;
import io.ledgerwatch.harness.facts.SlotTotals;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Turns tallies of slots and markers that differ into exhibits, one for each copy at fault. It
 * makes one search at a time, and files nothing once another check has failed.
 */
final class SlotExaminer {
  private static final Duration LIMIT = Duration.ofSeconds(20);

  /** A wrong value that lasts this long is called stored. */
  private static final Duration LASTING = Duration.ofMillis(2500);

  private static final int MAX_ATTEMPTS = 5;

  private final Loop loop;
  private final Auditors auditors;
  private final Layout layout;
  private final Windows windows;
  private final FactKeeper keeper;
  private final LoggedSlots logged;
  private final BooleanSupplier quiet;
  private final SlotSums sums;
  private final SlotSearch search;
  private boolean busy;
  private int attempts;

  SlotExaminer(
      Loop loop,
      Auditors auditors,
      Windows windows,
      FactKeeper keeper,
      LoggedSlots logged,
      BooleanSupplier quiet) {
    this.loop = loop;
    this.auditors = auditors;
    this.layout = auditors.layout();
    this.windows = windows;
    this.keeper = keeper;
    this.logged = logged;
    this.quiet = quiet;
    sums = new SlotSums(layout);
    search = new SlotSearch(new Workload(keeper.judge().setting().bank()), layout.members());
  }

  /** Searches what some histories replaced, up to a window. All was right at {@code after}. */
  void replaced(Map<String, TalliedRead> histories, long after, Window end) {
    Instant seenAt = keeper.now();
    long through = windows.upperBound(end);
    KeyRange range = new KeyRange(KeyRange.table(Keys.RECEIPTS).from(), KeyRange.ALL.to());
    attempt(
        end,
        () ->
            fetch(histories, pieces -> auditors.captured(pieces, range))
                .thenApply(
                    rows -> {
                      file(
                          search.replaced(rows).stream()
                              .map(one -> one.stored(after, through, true)),
                          seenAt,
                          "Compared the slots and markers that each copy's commits replaced.");
                      return false;
                    }));
  }

  /** Searches the scans at a window, and puts right the tallies that only looked wrong. */
  void scanned(Window window, SlotTotals due) {
    Instant seenAt = keeper.now();
    attempt(
        window,
        () ->
            fetch(window.slots, pieces -> auditors.captured(pieces, KeyRange.ALL))
                .thenCompose(
                    first ->
                        clears(window, first, due)
                            ? CompletableFuture.completedFuture(true)
                            : Futures.after(loop, LASTING)
                                .thenCompose(over -> fetch(window.slots, this::readAgain))
                                .thenCompose(again -> judge(window, first, again, due, seenAt))));
  }

  /** Whether a search is under way, or another will follow it. */
  boolean isAtWork() {
    return busy;
  }

  /** Completes with whether the second scans have cleared the rows. */
  private CompletableFuture<Boolean> judge(
      Window window,
      Map<String, Capture> first,
      Map<String, Capture> again,
      SlotTotals due,
      Instant seenAt) {
    if (fileScans(first, again, due, seenAt)) {
      return CompletableFuture.completedFuture(false);
    }
    Map<String, SlotTally> later = tallies(again);
    Long right = due.reached();
    List<Exhibit> wrong = new ArrayList<>();
    tallies(first)
        .forEach(
            (copy, scan) -> {
              if (right != null && scan.reached() != right && scan.equals(later.get(copy))) {
                wrong.add(
                    new SlotsExhibit(
                        copy, right, scan.reached(), due.scannedAt(), Finding.UNBOUNDED));
              }
            });
    if (wrong.isEmpty()) {
      return CompletableFuture.completedFuture(clears(window, again, due));
    }
    return logged
        .firstLacking(window, due.scannedAt())
        .thenApplyAsync(
            named -> {
              if (quiet.getAsBoolean()) {
                keeper.file(
                    named.isEmpty() ? wrong : named,
                    Check.CONTINUITY,
                    seenAt,
                    List.of(
                        "Read every slot of each copy at one heartbeat, twice.",
                        "They were alike, and not what the commits had left, so held them against the log."));
              }
              return false;
            },
            loop);
  }

  /** {@code work} says whether it has cleared the rows. */
  private void attempt(Window window, Supplier<CompletableFuture<Boolean>> work) {
    if (busy || attempts == MAX_ATTEMPTS || !quiet.getAsBoolean()) {
      return;
    }
    busy = true;
    long position = windows.position(window);
    loop.when(
        work.get(),
        (cleared, failure) -> {
          Futures.crashOn(failure);
          attempts = cleared ? 0 : attempts + 1;
          if (attempts == MAX_ATTEMPTS) {
            keeper.suspect(Check.CONTINUITY, position);
          }
          loop.schedule(cleared ? Duration.ZERO : Duration.ofSeconds(1), () -> busy = false);
        });
  }

  private boolean clears(Window window, Map<String, Capture> scans, SlotTotals due) {
    Map<String, SlotTally> tallies = tallies(scans);
    if (tallies.size() < window.slots.size() || !sums.scansPass(tallies, due)) {
      return false;
    }
    window.slots.replaceAll(
        (copy, read) ->
            new TalliedRead(
                read.pieces(), read.total().with(Objects.requireNonNull(tallies.get(copy)))));
    return true;
  }

  private boolean fileScans(
      Map<String, Capture> first, Map<String, Capture> again, SlotTotals due, Instant seenAt) {
    Map<String, Map<Long, String>> later = values(again);
    Map<String, SlotTally> tallies = tallies(first);
    // Damage in place also shows in a read at an earlier position.

    return file(
        search
            .scanned(values(first), sums.sound(tallies, due), sums.receipted(tallies, due))
            .stream()
            .filter(one -> !mayHaveBeenLate(one, later))
            .map(one -> one.stored(due.scannedAt(), Finding.UNBOUNDED, lasts(one, later))),
        seenAt,
        "Read every slot and marker of each copy at one heartbeat, twice.");
  }

  private static boolean lasts(Wrong row, Map<String, Map<Long, String>> later) {
    Map<Long, String> rows = later.get(row.copy());
    return rows != null && Objects.equals(rows.get(row.key()), row.held());
  }

  /** A snapshot that is rolled back waits for the transfers that it shows late, and no more. */
  private boolean mayHaveBeenLate(Wrong row, Map<String, Map<Long, String>> later) {
    return !layout.kind(row.copy()).oldReads() && !lasts(row, later) && !search.isOfAReceipt(row);
  }

  private boolean file(Stream<StoredRowExhibit> rows, Instant seenAt, String step) {
    Map<String, StoredRowExhibit> ofEachCopy = new LinkedHashMap<>();
    rows.forEach(
        row -> ofEachCopy.merge(row.copy(), row, (a, b) -> b.lasted() && !a.lasted() ? b : a));
    if (quiet.getAsBoolean()) {
      keeper.file(List.copyOf(ofEachCopy.values()), Check.CONTINUITY, seenAt, List.of(step));
    }
    return !ofEachCopy.isEmpty();
  }

  private CompletableFuture<Capture> readAgain(List<Piece> pieces) {
    return Futures.all(pieces.stream().map(auditors::read).toList()).thenApply(Capture::join);
  }

  /** The rows of each copy that answers in time. */
  private CompletableFuture<Map<String, Capture>> fetch(
      Map<String, TalliedRead> reads, Function<List<Piece>, CompletableFuture<Capture>> read) {
    return auditors
        .patience()
        .some(
            loop,
            LIMIT,
            List.copyOf(reads.keySet()),
            copy ->
                read.apply(Objects.requireNonNull(reads.get(copy)).pieces())
                    .thenApply(rows -> layout.members().contains(copy) ? rows : ofThisRun(rows)));
  }

  private Capture ofThisRun(Capture capture) {
    RunEpochs epochs = keeper.facts().part(RunEpochs.NONE);
    Rows own = new Rows(0, 64);
    for (Rows page : capture.rows()) {
      for (int i = 0; i < page.size(); i++) {
        if (!epochs.mayBeLeftOver(page.keys().get(i))) {
          own.add(page.keys().get(i), page.values().get(i));
        }
      }
    }
    return new Capture(List.of(own), capture.changes());
  }

  private Map<String, SlotTally> tallies(Map<String, Capture> scans) {
    Map<String, SlotTally> tallies = new LinkedHashMap<>();
    scans.forEach(
        (copy, scan) -> {
          SlotTallier tallier = new SlotTallier(keeper.judge().setting().bank(), search.workload());
          scan.rows().forEach(tallier::add);
          tallies.put(copy, tallier.result());
        });
    return tallies;
  }

  private static Map<String, Map<Long, String>> values(Map<String, Capture> scans) {
    Map<String, Map<Long, String>> values = new LinkedHashMap<>();
    scans.forEach((copy, scan) -> values.put(copy, RowSearch.values(scan)));
    return values;
  }
}
