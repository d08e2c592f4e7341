package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.borrowed.OrderedWrites.Pair;
import io.ledgerwatch.audit.borrowed.OrderedWrites.Stretch;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.LaterChanges;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/**
 * Finds the lender's writes that never came to a copy whose rows arrive in order. A write that is
 * due before a heartbeat is missing if, two heartbeats later, the copy holds the value that it
 * replaced, and has shown neither its value nor a later one. An absent row is not judged.
 *
 * @param ahead the lender's heartbeats, from before the stretch on
 */
record MissingWrites(Copy.Plain own, Copy lender, Stretch stretch, List<SeenHeartbeat> ahead) {
  private static final int GRACE = 2;

  /** A row that the lender changed just before the heartbeat with this index in the run. */
  private record Due(long key, int beat) {}

  /** The copy still held what this change of the lender's had replaced. */
  private record Suspect(Due due, int change) {}

  /** The missing writes, as indexes into the lender's changes of the stretch. */
  CompletableFuture<int[]> find() {
    List<Suspect> suspects = new ArrayList<>();
    List<Due> unwritten = new ArrayList<>();
    for (Due due : dueRows()) {
      if (stretch.made().touches(due.key)) {
        suspectByWrites(due, suspects);
      } else {
        unwritten.add(due);
      }
    }
    return suspectByReads(unwritten, suspects).thenCompose(done -> confirm(suspects));
  }

  private List<Due> dueRows() {
    Changes lent = stretch.due().changes();
    List<Due> rows = new ArrayList<>();
    long[] ends = stretch.run().stream().mapToLong(Pair::lent).toArray();
    List<LongHashSet> seen = Stream.generate(LongHashSet::new).limit(ends.length).toList();
    for (int i = 0; i < lent.size(); i++) {
      int found = Arrays.binarySearch(ends, lent.versions().get(i));
      int beat = found < 0 ? -found - 1 : found;
      if (beat + GRACE < ends.length && seen.get(beat).add(lent.keys().get(i))) {
        rows.add(new Due(lent.keys().get(i), beat));
      }
    }
    return rows;
  }

  private void suspectByWrites(Due due, List<Suspect> suspects) {
    Changes written = stretch.made().changes();
    int[] all = stretch.made().changesOf(due.key, 0, Long.MAX_VALUE);
    int last = all.length - 1;
    while (last >= 0 && written.versions().get(all[last]) > at(due.beat + GRACE).own()) {
      last--;
    }
    suspect(due, last < 0 ? written.before() : written.after(), all[Math.max(0, last)], suspects);
  }

  /** A row with no write in the stretch may have come before it, or need none after a merge. */
  private CompletableFuture<Void> suspectByReads(List<Due> unwritten, List<Suspect> suspects) {
    if (unwritten.isEmpty() || !own.store().kind(own.name()).oldReads()) {
      return completedFuture(null);
    }
    WantedRows wanted = WantedRows.distinct(unwritten.stream().mapToLong(Due::key));
    long[] keys = Objects.requireNonNull(wanted.keys());
    return own.rows(stretch.last().own(), wanted)
        .thenAccept(
            rows ->
                unwritten.forEach(
                    due ->
                        suspect(due, rows.values(), Arrays.binarySearch(keys, due.key), suspects)));
  }

  /** Takes the value that the copy held when the row's time was up. */
  private void suspect(Due due, Values held, int row, List<Suspect> suspects) {
    if (held.isAbsent(row)) {
      return;
    }
    Changes lent = stretch.due().changes();
    int[] changes = stretch.due().changesOf(due.key, at(due.beat - 1).lent(), at(due.beat).lent());
    for (int n = changes.length - 1; n >= 0 && !lent.after().same(changes[n], held, row); n--) {
      if (lent.before().same(changes[n], held, row)) {
        suspects.add(new Suspect(due, changes[n]));
        return;
      }
    }
  }

  /** The copy's rows may be ahead of its last heartbeat, so the lender is read beyond that. */
  private CompletableFuture<int[]> confirm(List<Suspect> suspects) {
    suspects.removeIf(suspect -> cameOrWasPassed(suspect, stretch.due()));
    if (suspects.isEmpty()) {
      return completedFuture(new int[0]);
    }
    WantedRows wanted = WantedRows.distinct(suspects.stream().mapToLong(one -> one.due.key));
    long from = stretch.last().lent();
    return lender
        .newest()
        .thenCompose(newest -> lender.changes(wanted, from, Math.min(newest, nextHeartbeat(from))))
        .thenApply(LaterChanges::new)
        .thenApply(
            beyond ->
                suspects.stream()
                    .filter(suspect -> !cameOrWasPassed(suspect, beyond))
                    .mapToInt(Suspect::change)
                    .toArray());
  }

  /** Whether the copy showed in time what one of these changes wrote, from the suspected one on. */
  private boolean cameOrWasPassed(Suspect suspect, LaterChanges lent) {
    Due due = suspect.due;
    Pair end = at(due.beat + GRACE);
    Changes missed = stretch.due().changes();
    Changes written = stretch.made().changes();
    int[] writes = stretch.made().changesOf(due.key, at(due.beat - 1).own(), end.own());
    long from = missed.versions().get(suspect.change) - 1;
    Values values = lent.changes().after();
    return IntStream.of(lent.changesOf(due.key, from, nextHeartbeat(end.lent())))
        .anyMatch(
            i ->
                values.same(i, missed.before(), suspect.change)
                    || IntStream.of(writes).anyMatch(w -> values.same(i, written.before(), w)));
  }

  private long nextHeartbeat(long position) {
    return ahead.stream()
        .mapToLong(SeenHeartbeat::position)
        .filter(at -> at > position)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private Pair at(int beat) {
    return stretch.run().get(beat);
  }
}
