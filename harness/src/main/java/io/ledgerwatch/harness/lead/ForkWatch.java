package io.ledgerwatch.harness.lead;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.BankStatement.Answer;
import io.ledgerwatch.api.LongForks;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.borrowed.TransferColumns;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.CurrentSnapshots;
import io.ledgerwatch.audit.copy.WantedRows;
import io.ledgerwatch.audit.exhibit.StatementExhibit;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.SeenForks;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Looks for {@link LongForks} under load. It takes a burst of snapshots of the receipts on the
 * member whose snapshots need not be a prefix of the history, and then holds each against that
 * history. A fork lasts for microseconds, so this is a sample, and a count of none proves little.
 */
final class ForkWatch {
  private static final Duration PERIOD = Duration.ofMillis(50);
  private static final String NAME = "one-order";

  /** A burst ends after so many snapshots, or once it holds so many rows. */
  private static final int MOST_SNAPSHOTS = 64;

  private static final int MOST_ROWS = 200_000;

  /** Where forks are legal, the watch rests this many times as long as a burst has taken. */
  private static final int REST_FACTOR = 10;

  private static final long MOST_REST_NANOS = Duration.ofSeconds(30).toNanos();

  private final Loop loop;
  private final FactKeeper keeper;
  private final Store store;
  private final List<String> members;
  private final boolean forbidden;
  private int turn;
  private boolean busy;
  private long dueAt;

  /** The receipts in one snapshot, and a position that comes before it. */
  private record Sample(long floor, Rows slots) {}

  /** A snapshot had the later of two transfers, and lacked the earlier. */
  record Fork(String earlier, long earlierAt, String later, long laterAt) {}

  private record Burst(int snapshots, List<Fork> forks) {}

  private ForkWatch(Loop loop, FactKeeper keeper, Layout layout) {
    this.loop = loop;
    this.keeper = keeper;
    store = layout.store();
    members = layout.members();
    forbidden = store.longForks() == LongForks.FORBIDDEN;
    dueAt = loop.nanoTime();
  }

  static void start(Loop loop, FactKeeper keeper, Layout layout) {
    if (layout.store().longForks() != LongForks.UNSOUGHT) {
      loop.every(PERIOD, new ForkWatch(loop, keeper, layout)::tick);
    }
  }

  /** The first transfer that the slots lack, with the first later one that they hold. */
  static Optional<Fork> fork(TransferColumns history, Rows slots) {
    long[] keys = slots.keys().toArray();
    int lacked = -1;
    for (int i = 0; i < history.size(); i++) {
      TransferColumns.Id id = history.id(i);
      int row = Arrays.binarySearch(keys, id.slot());
      boolean held = row >= 0 && Receipt.reached(Receipt.read(slots.values(), row)) > id.sequence();
      if (held && lacked >= 0 && history.position(i) > history.position(lacked)) {
        return Optional.of(
            new Fork(
                history.id(lacked).name(),
                history.position(lacked),
                id.name(),
                history.position(i)));
      }
      lacked = !held && lacked < 0 ? i : lacked;
    }
    return Optional.empty();
  }

  private void tick() {
    long startedAt = loop.nanoTime();
    if (busy || startedAt - dueAt < 0 || keeper.facts().phase() != Phase.LOAD) {
      return;
    }
    busy = true;
    String copy = members.get(turn % members.size());
    loop.when(
        sample(copy, new ArrayList<>(), 0).thenCompose(samples -> judge(copy, samples)),
        (burst, failure) -> {
          busy = false;
          long now = loop.nanoTime();
          if (failure != null || burst.snapshots == 0) {
            // Another member may be the one that takes writes.
            turn++;
            dueAt = now + 5 * PERIOD.toNanos();
          } else if (keeper.facts().ending() == null) {
            dueAt =
                now + (forbidden ? 0 : Math.min(MOST_REST_NANOS, REST_FACTOR * (now - startedAt)));
            take(copy, burst);
          }
        });
  }

  private CompletableFuture<List<Sample>> sample(String copy, List<Sample> taken, int rows) {
    if (taken.size() == MOST_SNAPSHOTS || rows > MOST_ROWS) {
      return completedFuture(taken);
    }
    return new CurrentSnapshots(store, copy)
        .<Optional<Sample>>look(
            (snapshot, heartbeat) -> {
              long floor = Heartbeat.parse(heartbeat).floor();
              return snapshot.isPrefix() || floor == 0
                  ? completedFuture(Optional.empty())
                  : WantedRows.SLOTS
                      .from(snapshot)
                      .thenApply(slots -> Optional.of(new Sample(floor, slots)));
            })
        .thenComposeAsync(
            next -> {
              next.ifPresent(taken::add);
              return next.isEmpty()
                  ? completedFuture(taken)
                  : sample(copy, taken, rows + next.get().slots.size());
            },
            loop);
  }

  private CompletableFuture<Burst> judge(String copy, List<Sample> samples) {
    if (samples.isEmpty()) {
      return completedFuture(new Burst(0, List.of()));
    }
    Copy history = new Copy.Plain(store, copy);
    return history
        .newest()
        .thenCompose(newest -> TransferColumns.in(history, samples.get(0).floor, newest))
        .thenApply(
            transfers ->
                new Burst(
                    samples.size(),
                    samples.stream().flatMap(one -> fork(transfers, one.slots).stream()).toList()));
  }

  private void take(String copy, Burst burst) {
    SeenForks seen = keeper.facts().part(SeenForks.NONE);
    Optional<Fork> first = burst.forks.stream().findFirst();
    if (forbidden) {
      first.ifPresent(fork -> file(copy, fork));
    }
    String example =
        first
            .filter(any -> seen.example().isEmpty())
            .map(
                fork ->
                    "For example, %s showed transfer %s, of version %d, without %s, of version %d."
                        .formatted(copy, fork.later, fork.laterAt, fork.earlier, fork.earlierAt))
            .orElse("");
    keeper.learn(
        Facts.of(
            new SeenForks(
                seen.snapshots() + burst.snapshots, seen.forks() + burst.forks.size(), example)));
  }

  private void file(String copy, Fork fork) {
    List<Answer> first =
        List.of(
            new Answer(
                "the history that the other members replay, which has them at versions %d and %d"
                    .formatted(fork.earlierAt, fork.laterAt),
                fork.earlier + " came first"),
            new Answer(
                "a snapshot of the receipts, which lacked " + fork.earlier,
                fork.later + " came first"));
    keeper.file(
        List.of(new StatementExhibit(NAME, copy, first, fork.laterAt)),
        Check.STATEMENT,
        keeper.now(),
        List.of(
            "Read the receipts of %s in one snapshot, and held them against its history."
                .formatted(copy)));
  }
}
