package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.copy.ConcurrencyLimit;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.CurrentSnapshots;
import io.ledgerwatch.audit.copy.Differences;
import io.ledgerwatch.audit.copy.HeartbeatIndex;
import io.ledgerwatch.audit.copy.LaterChanges;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a copy that is not atomic, at a member's positions. No snapshot of it need equal the member
 * at any position, so each row is judged alone: it is right if it holds a value that the member had
 * at the position or since. Right rows are shown as the member had them. A row is shown as it is if
 * it stays wrong until {@link LateRows} runs out, or has a value that the member never had.
 * Thread-safe.
 */
public final class RowByRowReads implements Copy {
  private static final int MAX_OPEN_READS = 256;

  private final ConcurrencyLimit gate = new ConcurrencyLimit(8);
  private final Copy lender;
  private final CurrentSnapshots present;
  private final Waits waits;
  private final HeartbeatIndex beats;
  private final StorePast past;

  /**
   * Reads that have rows that do not match. A copy that is fed in rare batches outlasts one call.
   */
  private final Recent<WantedRows, Read> open = new Recent<>(MAX_OPEN_READS);

  public RowByRowReads(Copy lender, CurrentSnapshots present, Waits waits, StorePast past) {
    this.past = past;
    this.lender = lender;
    this.present = present;
    this.waits = waits;
    beats = new HeartbeatIndex(lender);
  }

  @Override
  public CompletableFuture<Long> newest() {
    return lender.newest();
  }

  @Override
  public CompletableFuture<Void> changes(
      KeyRange range, long after, long through, Consumer<Changes> pages) {
    return lender.changes(range, after, through, pages);
  }

  @Override
  public CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages) {
    Read old = open.take(wanted);
    CompletableFuture<Read> begun =
        old != null && old.due.version() == position
            ? completedFuture(old)
            : lender.rows(position, wanted).thenApply(due -> new Read(wanted, due));
    return begun.thenCompose(
        read ->
            waits
                .until(() -> gate.run(read::look))
                .whenComplete(
                    (done, failure) -> {
                      if (failure != null) {
                        open.put(wanted, read);
                      }
                    })
                .thenRun(() -> pages.accept(read.result())));
  }

  /** One read, over as many snapshots as it takes. */
  private final class Read {
    private final WantedRows wanted;
    private final Rows due;
    private final LateRows patience = new LateRows(present.store().kind(present.name()).ordered());

    /** The rows that do not match, with every value that the copy has shown for each. */
    private final NavigableMap<Long, Mismatch> mismatches = new TreeMap<>();

    /** The rows that had a value that the lender never had, with that value. */
    private final Map<Long, byte[]> invented = new HashMap<>();

    /** Values that have yet to be held against the lender's past. */
    private Rows doubted = new Rows(0, 0);

    private long looks;

    Read(WantedRows wanted, Rows due) {
      this.wanted = wanted;
      this.due = due;
    }

    CompletableFuture<Void> look() {
      return beats
          .above(due.version())
          .thenCompose(ahead -> present.look((snapshot, shown) -> look(snapshot, shown, ahead)))
          .thenCompose(looked -> patience.hasRunOut(1) ? excuseNewer() : completedFuture(null))
          .thenRun(
              () -> {
                if (!invented.isEmpty() && !present.store().kind(present.name()).ordered()) {
                  mismatches.clear(); // The others may only be late.
                }
                if (looks == 0 || !(mismatches.isEmpty() || patience.hasRunOut(1))) {
                  throw Waits.notYet(
                      mismatches.isEmpty()
                          ? "it shows no heartbeat above " + due.version() + " yet"
                          : "its " + Keys.name(mismatches.firstKey()) + " has not caught up");
                }
              });
    }

    private CompletableFuture<Void> look(
        Snapshot snapshot, String shown, List<SeenHeartbeat> ahead) {
      int at = ahead.stream().map(SeenHeartbeat::text).toList().indexOf(shown);
      if (at < 0 || patience.look(shown) == looks) {
        return completedFuture(null);
      }
      boolean first = looks == 0;
      if (first) {
        mismatches.clear(); // An earlier try may have failed halfway.
      }
      WantedRows asked =
          first ? wanted : WantedRows.distinct(mismatches.keySet().stream().mapToLong(key -> key));
      long end = ahead.get(Math.min(at + 2, ahead.size() - 1)).position();
      return asked
          .from(snapshot)
          .thenCompose(
              rows ->
                  lender
                      .changes(asked, due.version(), end)
                      .thenAccept(changes -> judge(rows, new LaterChanges(changes), first)))
          .thenCompose(judged -> Inventions.isOpen(shown) ? findInvented() : completedFuture(null))
          .thenRun(() -> looks = patience.look(shown));
    }

    /** In a replay the heartbeat goes back, and the rows that it has yet to reach stay ahead. */
    private CompletableFuture<Void> excuseNewer() {
      if (mismatches.isEmpty()) {
        return completedFuture(null);
      }
      WantedRows asked = WantedRows.distinct(mismatches.keySet().stream().mapToLong(key -> key));
      return lender
          .newest()
          .thenCompose(newest -> lender.changes(asked, due.version(), newest))
          .thenAccept(changes -> dropExplained(new LaterChanges(changes)));
    }

    private CompletableFuture<Void> findInvented() {
      mismatches.forEach((key, one) -> doubted.add(key, one.values().get(one.values().size() - 1)));
      return past.invented(doubted.keys(), doubted.values(), due.version())
          .thenAccept(
              rows -> {
                for (int i : rows) {
                  invented.putIfAbsent(
                      doubted.keys().get(i), Objects.requireNonNull(doubted.values().get(i)));
                }
                doubted = new Rows(0, 0);
                mismatches
                    .entrySet()
                    .removeIf(
                        one ->
                            one.getValue().values().isAbsent(0)
                                && past.excusesAsLeftOver(
                                    one.getKey(), one.getValue().values(), 1));
              });
    }

    /** Earlier values are judged again, as one may have been ahead of the history then at hand. */
    private void judge(Rows rows, LaterChanges tail, boolean first) {
      if (first) {
        Changes differences = Differences.between(due, rows, wanted.isScan());
        for (int i = 0; i < differences.size(); i++) {
          if (differences.before().isAbsent(i)
              && past.excusesAsLeftOver(differences.keys().get(i), differences.after(), i)) {
            continue;
          }
          Mismatch mismatch = new Mismatch(new Values(4));
          mismatch.values().add(differences.before(), i);
          mismatch.values().add(differences.after(), i);
          mismatches.put(differences.keys().get(i), mismatch);
        }
      } else {
        for (int i = 0; i < rows.size(); i++) {
          Objects.requireNonNull(mismatches.get(rows.keys().get(i))).values().add(rows.values(), i);
        }
      }
      dropExplained(tail);
    }

    private void dropExplained(LaterChanges tail) {
      mismatches
          .entrySet()
          .removeIf(one -> isExplained(one.getKey(), one.getValue().values(), tail));
    }

    private boolean isExplained(long key, Values values, LaterChanges tail) {
      return IntStream.range(1, values.size())
          .anyMatch(i -> values.same(i, values, 0) || tail.had(key, values, i));
    }

    Rows result() {
      Map<Long, byte @Nullable []> wrong = new HashMap<>();
      mismatches.forEach((key, mismatch) -> wrong.put(key, mismatch.values().get(1)));
      wrong.putAll(invented);
      if (wrong.isEmpty()) {
        return due;
      }
      Rows out = new Rows(due.version(), due.size());
      LongStream keys = LongStream.of(due.keys().toArray());
      long[] listed =
          wanted.isScan()
              ? LongStream.concat(keys, wrong.keySet().stream().mapToLong(key -> key))
                  .sorted()
                  .distinct()
                  .toArray()
              : keys.toArray();
      int row = 0;
      for (long key : listed) {
        byte[] value = wrong.containsKey(key) ? wrong.get(key) : due.values().get(row);
        if (value != null || !wanted.isScan()) {
          out.add(key, value);
        }
        row += row < due.size() && due.keys().get(row) == key ? 1 : 0;
      }
      return out;
    }
  }

  /** The member's value at the position, and then the copy's in each look. */
  private record Mismatch(Values values) {}
}
