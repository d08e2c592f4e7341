package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.TableDigests;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.TableExhibit;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.harness.check.SideCheck;
import io.ledgerwatch.harness.facts.ComparedTables;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compares the tables of a team's own ledger between the members, after the load.
 *
 * <p>Members are read at different moments, and somebody else may still write to those tables. So
 * one round of reads can show that they agree, and never that they differ. After a round that
 * disagrees, the next waits until each member shows a heartbeat that was sent later. A table that
 * every member then gives as it did before has stood still across that heartbeat, and is different.
 */
final class TableWatch implements SideCheck {
  private static final Duration PERIOD = Duration.ofMillis(50);
  private static final long REST_AFTER_A_FAILURE_NANOS = Duration.ofMillis(500).toNanos();
  private static final String NO_TABLE = "no such table";

  /** Later rounds are no progress, so a table that never rests cannot keep the close going. */
  private static final int LISTED_ROUNDS = 2 * TableExhibit.ROUNDS;

  private final Loop loop;
  private final FactKeeper keeper;
  private final Store store;
  private final List<Member> members;

  /** The latest rounds in a row in which all members had the same receipts. */
  private final Deque<Map<String, TableDigests>> rounds = new ArrayDeque<>();

  private long owed;

  /** The heartbeat that this round's snapshots must show. */
  private long least;

  private int roundsEnded;
  private long rowsRead;
  private String trouble = "";

  private record Answer(Heartbeat shown, TableDigests digests) {}

  TableWatch(Loop loop, FactKeeper keeper, Store store) {
    this.loop = loop;
    this.keeper = keeper;
    this.store = store;
    members = isOwed(store) ? members(store).stream().map(Member::new).toList() : List.of();
    if (!members.isEmpty()) {
      loop.every(PERIOD, this::tick);
    }
  }

  static boolean isOwed(Store store) {
    return store.hasLedgerTables() && members(store).size() > 1;
  }

  private static List<String> members(Store store) {
    return store.copies().stream().filter(copy -> !store.kind(copy).downstream()).toList();
  }

  /** The members must agree in snapshots that show this heartbeat, or a later one. */
  @Override
  public void owe(long ordinal) {
    if (!members.isEmpty()) {
      owed = ordinal;
      rounds.clear();
      beginRound(owed);
    }
  }

  @Override
  public List<String> waitingFor() {
    return isAwaited()
        ? List.of("the members (to have the ledger's tables compared%s)".formatted(trouble))
        : List.of();
  }

  private boolean isAwaited() {
    Facts facts = keeper.facts();
    return facts.part(ComparedTables.NONE).agreed() < owed && !facts.hasFailedACheck();
  }

  /** The first few rounds, with the most rows that any try has read in each. */
  @Override
  public void tell(WorkDone done) {
    done.add("rounds of the tables", Math.min(roundsEnded, LISTED_ROUNDS))
        .add("rows of the tables", rowsRead);
  }

  /** Gives up the reads that are under way. */
  @Override
  public void stop() {
    members.forEach(Member::cancel);
  }

  private void beginRound(long ordinal) {
    least = ordinal;
    for (Member member : members) {
      member.answer = null;
      member.mostRows = 0;
      member.cancel();
    }
  }

  private void tick() {
    if (!isAwaited() || keeper.facts().ending() != null) {
      stop();
    } else {
      members.forEach(Member::tick);
    }
  }

  private void endRound() {
    Map<String, TableDigests> round = new LinkedHashMap<>();
    long through = Long.MAX_VALUE;
    for (Member member : members) {
      if (member.answer == null) {
        return;
      }
      round.put(member.copy, member.answer.digests);
      through = Math.min(through, member.answer.shown.floor());
    }
    roundsEnded++;
    Map<String, String> leftOut = new TreeMap<>();
    round.values().forEach(one -> leftOut.putAll(one.leftOut()));
    List<String> differing =
        round.values().stream()
            .flatMap(one -> one.tables().keySet().stream())
            .distinct()
            .filter(table -> !leftOut.containsKey(table))
            .filter(table -> Set.copyOf(digests(round, table).values()).size() > 1)
            .sorted()
            .toList();
    if (differing.isEmpty()) {
      leftOut.forEach(this::exclude);
      keeper.learn(Facts.of(new ComparedTables(owed, through)));
      return;
    }
    if (round.values().stream().map(TableDigests::receipts).distinct().count() > 1) {
      rounds.clear();
      trouble("their receipts differed");
    } else {
      remember(round, differing);
    }
    // The next heartbeat may be on its way already.
    beginRound(keeper.facts().heartbeat().ordinal() + 2);
  }

  private void remember(Map<String, TableDigests> round, List<String> differing) {
    rounds.add(round);
    if (rounds.size() > TableExhibit.ROUNDS) {
      rounds.remove();
    }
    List<Exhibit> proven =
        differing.stream()
            .map(
                table ->
                    new TableExhibit(
                        table,
                        rounds.stream().map(one -> digests(one, table)).toList(),
                        Finding.UNBOUNDED))
            .filter(TableExhibit::differsAtRest)
            .limit(Grouping.MAX_ENTRIES)
            .map(Exhibit.class::cast)
            .toList();
    if (!proven.isEmpty()) {
      keeper.file(
          proven,
          Check.TABLES,
          keeper.now(),
          List.of(
              "Counted and hashed the ledger's tables on every member, %d times."
                  .formatted(TableExhibit.ROUNDS)));
    } else if (rounds.size() == TableExhibit.ROUNDS) {
      trouble("something kept changing the table \"%s\"".formatted(differing.get(0)));
    }
  }

  private static Map<String, String> digests(Map<String, TableDigests> round, String table) {
    Map<String, String> digests = new TreeMap<>();
    round.forEach((copy, all) -> digests.put(copy, all.tables().getOrDefault(table, NO_TABLE)));
    return digests;
  }

  private void exclude(String table, String why) {
    keeper.learn(
        Facts.excluding(
            Explanation.printable(
                "The table \"%s\" was not compared between the members, as %s."
                    .formatted(table, why))));
  }

  private void trouble(String text) {
    trouble = "; " + Explanation.printable(text);
  }

  private final class Member {
    final String copy;
    @Nullable Answer answer;
    long mostRows;
    private boolean asking;
    private long restsUntil = loop.nanoTime();
    private volatile @Nullable Snapshot open;

    Member(String copy) {
      this.copy = copy;
    }

    void tick() {
      Snapshot snapshot = open;
      long rows = Math.max(mostRows, snapshot == null ? 0 : snapshot.rowsCompared());
      rowsRead += roundsEnded < LISTED_ROUNDS ? rows - mostRows : 0;
      mostRows = rows;
      if (!asking && answer == null && loop.nanoTime() - restsUntil >= 0) {
        ask(least);
      }
    }

    void cancel() {
      Snapshot snapshot = open;
      open = null;
      if (snapshot != null) {
        snapshot.cancel();
      }
    }

    private void ask(long ordinal) {
      asking = true;
      Heartbeat ofThisRun = keeper.facts().heartbeat();
      loop.when(
          store
              .snapshots()
              .orElseThrow()
              .open(copy)
              .thenCompose(
                  snapshot ->
                      read(snapshot, ofThisRun, ordinal)
                          .whenComplete((any, or) -> snapshot.close())),
          (given, failure) -> {
            asking = false;
            open = null;
            if (ordinal != least || keeper.facts().ending() != null) {
              return;
            }
            if (failure == null) {
              answer = given;
              endRound();
            } else if (StoreException.of(failure).kind() != StoreException.Kind.NOT_YET) {
              restsUntil = loop.nanoTime() + REST_AFTER_A_FAILURE_NANOS;
              trouble("on %s: %s".formatted(copy, StoreException.of(failure).getMessage()));
            }
          });
    }

    private CompletableFuture<Answer> read(Snapshot snapshot, Heartbeat ofThisRun, long ordinal) {
      return snapshot
          .read(new long[] {Heartbeat.KEY})
          .thenCompose(
              row -> {
                Heartbeat shown = Heartbeat.read(row.values(), 0);
                if (shown.ordinal() < ordinal || shown.isOfAnotherRunThan(ofThisRun)) {
                  throw new StoreException(StoreException.Kind.NOT_YET, "it is behind");
                }
                open = snapshot;
                return snapshot.digestTables().thenApply(digests -> new Answer(shown, digests));
              });
    }
  }
}
