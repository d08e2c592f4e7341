package io.ledgerwatch.refstore.commit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResolverTest {
  private static final long RECEIPT = Keys.of(Keys.RECEIPTS, 0);

  private Resolver resolver =
      new Resolver(
          1,
          LogState.EMPTY,
          new RecentWrites(10),
          Mode.PLAIN,
          Clock.systemUTC(),
          ShardSplitter.ofOneShard());
  private LogState state = LogState.EMPTY;
  private final List<Proposal.Hit> hits = new ArrayList<>();

  /** What each version wrote, such as {@code 1=7 2=13 r=paid}. */
  private final TreeMap<Long, String> log = new TreeMap<>();

  /** A record of 16 writes for 200 keys forgets all the time; one of 4,096 never does. */
  @ParameterizedTest
  @CsvSource({"2,false", "10,true"})
  void neverMissesAConflict(int bucketBits, boolean exact) {
    resolver =
        new Resolver(
            1,
            state,
            new RecentWrites(bucketBits),
            Mode.PLAIN,
            Clock.systemUTC(),
            ShardSplitter.ofOneShard());
    SplittableRandom random = new SplittableRandom(bucketBits);
    Map<Long, Long> writtenAt = new HashMap<>();
    int conflicts = 0;
    for (int round = 0; round < 2000; round++) {
      long version = state.version();
      Transactions batch = new Transactions(8);
      for (int t = 0; t < 4; t++) {
        long stamp = Math.max(0, version - random.nextInt(10));
        Rows.write(batch, random.nextInt(100), stamp, null, "a");
        Rows.write(batch, 100 + random.nextInt(100), stamp, null, "b");
        batch.end();
      }
      Commits answer = commit(batch);
      for (int t = 0; t < batch.size(); t++) {
        List<Long> keys = List.of(batch.keys().get(2 * t), batch.keys().get(2 * t + 1));
        long stamp = batch.stamps().get(2 * t);
        boolean conflict = keys.stream().anyMatch(key -> writtenAt.getOrDefault(key, 0L) > stamp);
        conflicts += conflict ? 1 : 0;
        if (conflict || exact) {
          assertThat(answer.status(t)).isEqualTo(conflict ? Status.REFUSED : Status.COMMITTED);
        }
        if (answer.status(t) == Status.COMMITTED) {
          assertThat(answer.version(t)).isEqualTo(++version);
          for (long key : keys) {
            writtenAt.put(key, version);
          }
        }
      }
    }
    assertThat(conflicts).isGreaterThan(100);
    assertThat(state.version()).isGreaterThan(1000);
  }

  /** With a record that forgets within a batch, and with one that never does. */
  @ParameterizedTest
  @CsvSource({"1,false", "12,true"})
  void theRelativeStyleAddsEachDifferenceToTheBalanceAndNeverOverdraws(int bits, boolean exact) {
    resolver = relativeResolver(bits);
    SplittableRandom random = new SplittableRandom(bits);
    int[] balances = {10, 10, 10, 10, 10, 10};
    int committed = 0;
    for (int round = 0; round < 200; round++) {
      int[] read = balances.clone();
      long stamp = state.version();
      for (int t = 0; t < 8; t++) {
        int from = random.nextInt(6);
        int to = (from + 1 + random.nextInt(5)) % 6;
        if (read[from] >= 3) {
          Transactions batch = new Transactions(2);
          Rows.write(batch, from, stamp, "" + read[from], "" + (read[from] - 3));
          Rows.write(batch, to, stamp, "" + read[to], "" + (read[to] + 3));
          batch.end();
          Commits answer = commit(batch);
          if (exact || balances[from] < 3) {
            assertThat(answer.status(0).isCommitted()).isEqualTo(balances[from] >= 3);
          }
          if (answer.status(0).isCommitted()) {
            committed++;
            balances[from] -= 3;
            balances[to] += 3;
            assertThat(log.get(answer.version(0)))
                .isEqualTo("%d=%d %d=%d", from, balances[from], to, balances[to]);
          }
        }
      }
    }
    assertThat(committed).isGreaterThan(500);
  }

  @Test
  void theRelativeStyleRefusesAChangedReceiptAndWhatAnEarlierLeaderWrote() {
    resolver = relativeResolver(10);
    commit(transfer(0, 1, 10, 2, 10));
    assertThat(commit(transfer(0, 1, 10, 2, 10)).status(0)).isEqualTo(Status.REFUSED);
    commit(stale(1));
    assertThat(commit(stale(1)).status(0)).isEqualTo(Status.COMMITTED);

    resolver = relativeResolver(10);

    assertThat(commit(stale(1)).status(0)).isEqualTo(Status.REFUSED);
  }

  @Test
  void aLostUpdateStrikesInTheRelativeStyleToo() {
    resolver = relativeResolver(10);
    arm(Bug.LOST_UPDATE);
    for (int i = 0; i < 3; i++) {
      commit(stale(1));
    }

    assertThat(log.tailMap(2L).values()).containsExactly("1=7 51=13", "1=7 51=13", "1=4 51=16");
    assertThat(hits).map(Proposal.Hit::version).containsExactly(3L);
  }

  @Test
  void aRecordOfWritesThatSpansTooManyVersionsStillMissesNone() {
    RecentWrites recent = new RecentWrites(4);
    recent.add(1, 5);
    recent.add(2, 1L << 50);
    recent.add(3, (1L << 50) + 7);

    assertThat(recent.lastWrittenBy(1)).isGreaterThanOrEqualTo(5);
    assertThat(recent.lastWrittenBy(2)).isEqualTo(1L << 50);
    assertThat(recent.lastWrittenBy(3)).isEqualTo((1L << 50) + 7);
  }

  private Resolver relativeResolver(int bucketBits) {
    return new Resolver(
        1,
        state,
        new RecentWrites(bucketBits),
        Mode.PLAIN.in(Style.RELATIVE),
        Clock.systemUTC(),
        ShardSplitter.ofOneShard());
  }

  @Test
  void refusesStampsThatItCannotVouchFor() {
    commit(transfer(0, 1, 10, 2, 10));
    resolver =
        new Resolver(
            1,
            state,
            new RecentWrites(10),
            Mode.PLAIN,
            Clock.systemUTC(),
            ShardSplitter.ofOneShard());
    assertThat(commit(transfer(0, 3, 10, 4, 10)).status(0)).isEqualTo(Status.REFUSED);
    assertThat(commit(transfer(2, 3, 10, 4, 10)).status(0)).isEqualTo(Status.REFUSED);
    apply(resolver.append(new CommitEntry.Fill(new KeyRange(0, 9), new byte[] {'1'})));
    assertThat(commit(transfer(1, 3, 10, 4, 10)).status(0)).isEqualTo(Status.REFUSED);
    assertThat(commit(transfer(2, 3, 10, 4, 10)).version(0)).isEqualTo(3);
  }

  /** With a record that forgets within a batch, and with one that never does. */
  @ParameterizedTest
  @CsvSource({"1", "10"})
  void aChainedWriteCommitsOnlyOverTheValueThatItExpects(int bucketBits) {
    resolver =
        new Resolver(
            1,
            state,
            new RecentWrites(bucketBits),
            Mode.PLAIN,
            Clock.systemUTC(),
            ShardSplitter.ofOneShard());
    SplittableRandom random = new SplittableRandom(bucketBits);
    Map<Long, String> rows = new HashMap<>();
    List<Status> ofChained = new ArrayList<>();
    for (int round = 0; round < 500; round++) {
      Transactions batch = new Transactions(16);
      for (int t = 0; t < 8; t++) {
        long key = random.nextInt(20);
        long stamp = random.nextInt(3) == 0 ? Transactions.CHAINED : state.version();
        Rows.write(batch, key, stamp, "" + random.nextInt(2), "" + random.nextInt(2));
        batch.end();
      }
      Commits answer = commit(batch);
      for (int t = 0; t < batch.size(); t++) {
        long key = batch.keys().get(t);
        boolean chained = batch.stamps().get(t) == Transactions.CHAINED;
        if (chained) {
          ofChained.add(answer.status(t));
        }
        if (answer.status(t) == Status.COMMITTED) {
          String was = rows.put(key, new String(batch.values().get(t), US_ASCII));
          if (chained) {
            assertThat(was).isEqualTo(new String(batch.expected().get(t), US_ASCII));
          }
        }
      }
    }
    assertThat(Collections.frequency(ofChained, Status.COMMITTED)).isGreaterThan(20);
    assertThat(Collections.frequency(ofChained, Status.REFUSED)).isGreaterThan(20);
  }

  @ParameterizedTest
  @CsvSource({"LOST_ACKED_COMMIT", "TORN_COMMIT", "APPLIED_TWICE"})
  void aChainDoesNotBuildOnWhatABugLeftUnwritten(Bug bug) {
    arm(bug);
    Transactions batch = transfer(1, 1, 10, 2, 10);
    batch.chain(1, "11".getBytes(US_ASCII), 2);
    batch.end();
    assertThat(commit(batch).status(1)).isEqualTo(Status.REFUSED);
  }

  @Test
  void voidsAnEntryOfAnotherTermOrPlace() {
    Proposal proposal = resolver.append(new CommitEntry.Fill(new KeyRange(0, 9), new byte[0]));
    assertThat(state.accepts(proposal, 1)).isTrue();
    assertThat(state.accepts(proposal, 3)).isFalse();
    assertThat(state.after(proposal).accepts(proposal, 1)).isFalse();
  }

  /** Version 1 arms the bug, and version 2 sets row 9 to 50. Then 3 moves from row 1 to row 2. */
  @ParameterizedTest
  @CsvSource({
    "LOST_ACKED_COMMIT, 3, 3, ''",
    "TORN_COMMIT, 3, 3, 1=7 r=paid",
    "ABORTED_BUT_APPLIED, 0, 3, 1=7 2=13 r=paid",
    "APPLIED_TWICE, 3, 4, 1=4 2=16 r=paid",
    "MISROUTED_CREDIT, 3, 3, 1=7 r=paid 9=53",
    "MISSING_ROW, 3, 3, 1=7 r=paid 2=null",
    "EXTRA_ROW, 3, 3, 1=7 2=13 r=paid stray=13",
    "NEGATIVE_ROW, 3, 3, 2=13 r=paid 1=-1",
    "GARBLED_ROW, 3, 3, 1=7 r=paid 2=NaN"
  })
  void strikesOnce(Bug bug, long told, long struckAt, String written) {
    arm(bug);
    Transactions single = new Transactions(1);
    Rows.write(single, 9, 1, "40", "50");
    single.end();
    commit(single);

    assertThat(commit(transfer(2, 1, 10, 2, 10)).version(0)).isEqualTo(told);
    assertThat(log.lastEntry()).isEqualTo(Map.entry(struckAt, written));
    assertThat(commit(transfer(struckAt, 3, 10, 4, 10)).version(0)).isEqualTo(struckAt + 1);
    assertThat(log.lastEntry().getValue()).isEqualTo("3=7 4=13 r=paid");
    assertThat(hits).map(Proposal.Hit::version).containsExactly(struckAt);
    assertThat(state.armed().get(0).struck()).isEqualTo(1);
  }

  @Test
  void losesOnlyAnUpdateThatShows() {
    arm(Bug.LOST_UPDATE);
    commit(transfer(1, 1, 10, 2, 10));
    commit(transfer(2, 2, 13, 3, 10));

    assertThat(commit(stale(2)).status(0)).as("row 2 holds 10 again").isEqualTo(Status.REFUSED);
    assertThat(commit(transfer(1, 1, 10, 5, 10)).status(0))
        .as("the receipt conflicts too")
        .isEqualTo(Status.REFUSED);
    assertThat(hits).isEmpty();

    assertThat(commit(stale(1)).version(0)).isEqualTo(4);
    assertThat(commit(stale(3)).status(0)).isEqualTo(Status.REFUSED);
    assertThat(hits).map(Proposal.Hit::version).containsExactly(4L);
  }

  private void arm(Bug bug) {
    apply(resolver.append(new CommitEntry.Arm(new Arming(0, bug, 1, null))));
  }

  /** A transfer out of a row that was read at version 1, to a row that nobody else writes. */
  private static Transactions stale(long from) {
    Transactions batch = new Transactions(2);
    Rows.write(batch, from, 1, "10", "7");
    Rows.write(batch, 50 + from, 1, "10", "13");
    batch.end();
    return batch;
  }

  private static Transactions transfer(long stamp, long from, int has, long to, int gets) {
    Transactions batch = new Transactions(3);
    Rows.write(batch, from, stamp, Integer.toString(has), Integer.toString(has - 3));
    Rows.write(batch, to, stamp, Integer.toString(gets), Integer.toString(gets + 3));
    Rows.write(batch, RECEIPT, stamp, null, "paid");
    batch.end();
    return batch;
  }

  private Commits commit(Transactions batch) {
    Resolver.Resolved resolved =
        resolver.resolve(List.of(new Request(batch, 0, Map.of(), new CompletableFuture<>())));
    apply(resolved.proposal(ShardSplitter.ofOneShard()));
    resolver.switches().replied(resolved.toldHits());
    return CommitCalls.commits(CommitCalls.encode(resolved.answers().get(0)).toIn(), batch.size());
  }

  private void apply(Proposal proposal) {
    assertThat(state.accepts(proposal, 1)).isTrue();
    state = state.after(proposal);
    hits.addAll(proposal.hits());
    Chunk chunk = proposal.chunk();
    if (chunk.decode() instanceof CommitEntry.Writes writes) {
      for (int t = 0, i = 0; t < writes.versions(); t++) {
        List<String> rows = new ArrayList<>();
        for (; i < writes.ends().get(t); i++) {
          long key = writes.keys().get(i);
          byte[] value = writes.values().get(i);
          String name = key == RECEIPT ? "r" : key >= Keys.FIRST_STRAY ? "stray" : "" + key;
          rows.add(name + "=" + (value == null ? null : new String(value, US_ASCII)));
        }
        log.put(chunk.base() + t + 1, String.join(" ", rows));
      }
    }
  }
}
