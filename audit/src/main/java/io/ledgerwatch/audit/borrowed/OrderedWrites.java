package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.HeartbeatIndex;
import io.ledgerwatch.audit.copy.LaterChanges;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.WantedRows;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Holds the writes of a copy whose rows arrive in order against the store's of that time. Take four
 * heartbeats that the copy shows one after another, each later than the last. Whatever it writes
 * between the second and the third must be a value that the lender had between the first and the
 * fourth, unless it is sent again. A merged replay need not bring an old heartbeat, so any older
 * value of the lender's may be written, if it is replaced before the fourth. A deletion is not
 * judged. The lender's writes must also come; see {@link MissingWrites}.
 */
public record OrderedWrites(Copy.Plain own, Copy lender, StorePast past, Departures departures) {
  private static final int RUN = 4;
  private static final int MAX_RUN = 40;

  /** A heartbeat's position on the copy, and on the lender. */
  record Pair(long own, long lent) {}

  /** What the copy and the lender wrote from a run's first heartbeat to its last. */
  record Stretch(List<Pair> run, LaterChanges made, LaterChanges due) {
    Pair last() {
      return run.get(run.size() - 1);
    }

    /** The indexes of the copy's writes after the second heartbeat. */
    IntStream later() {
      Changes written = made.changes();
      return IntStream.range(0, written.size())
          .filter(i -> written.versions().get(i) > run.get(1).own());
    }
  }

  /** The copy's position from which to go on, and the lender's from which more may be found. */
  record Reach(long own, long openFrom) {}

  /** Checks a stretch of the copy's own history, given the lender's heartbeats that are to come. */
  CompletableFuture<Reach> check(List<SeenHeartbeat> ahead, long after, long through) {
    return HeartbeatIndex.read(own, after, through)
        .thenCompose(
            written -> {
              List<SeenHeartbeat> shown =
                  written.stream().filter(beat -> !beat.text().isEmpty()).toList();
              List<Pair> run = run(shown, ahead);
              if (run.isEmpty()) {
                long last = shown.isEmpty() ? after : shown.get(shown.size() - 1).position() - 1;
                return completedFuture(new Reach(last, ahead.get(0).position()));
              }
              int next = Math.max(0, run.size() - RUN + 1);
              Reach reach = new Reach(run.get(next).own() - 1, run.get(next).lent());
              return next == 0
                  ? completedFuture(reach)
                  : compare(run, ahead).thenApply(done -> reach);
            });
  }

  /** The first run of rising heartbeats that is long enough, or else the one that may yet be. */
  private static List<Pair> run(List<SeenHeartbeat> shown, List<SeenHeartbeat> ahead) {
    Map<String, Long> lent =
        ahead.stream()
            .collect(Collectors.toMap(SeenHeartbeat::text, SeenHeartbeat::position, Math::min));
    long last = SeenHeartbeat.ordinal(ahead.get(ahead.size() - 1).text());
    List<Pair> run = new ArrayList<>();
    for (SeenHeartbeat beat : shown) {
      long position = lent.getOrDefault(beat.text(), 0L);
      boolean rises = position > (run.isEmpty() ? 0 : run.get(run.size() - 1).lent());
      boolean tooNew =
          position == 0
              && SeenHeartbeat.ordinal(beat.text()) > last
              && beat.position() == shown.get(shown.size() - 1).position();
      if (tooNew || run.size() == MAX_RUN || (!rises && run.size() >= RUN)) {
        break;
      }
      if (!rises) {
        run.clear();
      }
      if (position > 0) {
        run.add(new Pair(beat.position(), position));
      }
    }
    return run;
  }

  private CompletableFuture<Void> compare(List<Pair> run, List<SeenHeartbeat> ahead) {
    Pair last = run.get(run.size() - 1);
    return own.changes(OwnWrites.ROWS, run.get(0).own(), last.own())
        .thenCombine(
            lender.changes(OwnWrites.ROWS, run.get(0).lent(), last.lent()),
            (written, lent) -> new Stretch(run, new LaterChanges(written), new LaterChanges(lent)))
        .thenCompose(
            stretch ->
                untimely(stretch)
                    .thenAccept(rows -> judge(stretch, rows))
                    .thenCompose(done -> new MissingWrites(own, lender, stretch, ahead).find())
                    .thenAccept(
                        missing ->
                            IntStream.of(missing)
                                .forEach(i -> departures.leftOut(stretch.due.changes(), i))));
  }

  /** The writes of values that the lender did not have at any time in the stretch. */
  private CompletableFuture<int[]> untimely(Stretch stretch) {
    Changes written = stretch.made.changes();
    long through = stretch.run.get(stretch.run.size() - 2).own();
    int[] unlisted =
        stretch
            .later()
            .filter(i -> written.versions().get(i) <= through && !written.after().isAbsent(i))
            .filter(i -> !written.after().same(i, written.before(), i))
            .filter(i -> !stretch.due.had(written.keys().get(i), written.after(), i))
            .toArray();
    long[] unchanged =
        IntStream.of(unlisted)
            .mapToLong(written.keys()::get)
            .filter(key -> !stretch.due.touches(key))
            .sorted()
            .distinct()
            .toArray();
    if (unchanged.length == 0) {
      return completedFuture(unlisted);
    }
    return lender
        .rows(stretch.run.get(0).lent(), WantedRows.keys(unchanged))
        .thenApply(
            rows ->
                IntStream.of(unlisted)
                    .filter(
                        i -> {
                          int row = Arrays.binarySearch(unchanged, written.keys().get(i));
                          return row < 0 || !written.after().same(i, rows.values(), row);
                        })
                    .toArray());
  }

  private void judge(Stretch stretch, int[] untimely) {
    Changes written = stretch.made.changes();
    List<Pair> run = stretch.run;
    boolean replays = untimely.length > 0 && repeatsAReceipt(stretch);
    for (int i : untimely) {
      long at = written.versions().get(i);
      long key = written.keys().get(i);
      int end = (int) run.stream().filter(pair -> pair.own() < at).count();
      boolean stays = stretch.made.changesOf(key, at, run.get(end + 1).own()).length == 0;
      boolean wrong =
          stays
              || past.isUnknown(key, written.after(), i)
              || (!replays && past.isNotRecent(key, written.after(), i));
      if (wrong && !past.excusesAsLeftOver(key, written.after(), i)) {
        departures.wrote(
            place(written, i, stretch.made, stretch.due, run.get(end - 1), run.get(end)),
            written,
            i);
      }
    }
  }

  /** A replay from further back than the recent past writes over slots that were used again. */
  private static boolean repeatsAReceipt(Stretch stretch) {
    Changes written = stretch.made.changes();
    return stretch
        .later()
        .filter(i -> Text.isSlot(written.keys().get(i)))
        .anyMatch(
            i -> {
              Receipt receipt = Receipt.read(written.after(), i);
              return receipt != null
                  && Receipt.reached(Receipt.read(written.before(), i)) > receipt.sequence();
            });
  }

  /**
   * The commit that a wrong write stands for, if the copy wrote the row as often as the lender did
   * between the same heartbeats, and rightly until then. Any other is put at the second heartbeat.
   */
  private static long place(
      Changes written, int i, LaterChanges made, LaterChanges due, Pair from, Pair to) {
    long key = written.keys().get(i);
    int[] own = made.changesOf(key, from.own(), to.own());
    int[] lent = due.changesOf(key, from.lent(), to.lent());
    for (int n = 0; n < own.length && own.length == lent.length; n++) {
      if (!written.after().same(own[n], due.changes().after(), lent[n])) {
        return own[n] == i ? due.changes().versions().get(lent[n]) : to.lent();
      }
    }
    return to.lent();
  }
}
