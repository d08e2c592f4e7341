package io.ledgerwatch.audit.search;

import static io.ledgerwatch.audit.search.ModelRun.COMMITS;
import static io.ledgerwatch.audit.search.ModelRun.SEEDS;
import static io.ledgerwatch.audit.search.ModelRun.runs;
import static io.ledgerwatch.audit.search.ModelStore.COPIES;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Investigator.Conclusion;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Shard;
import io.ledgerwatch.audit.ShardTally;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.Replay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who is blamed when copies or the log are wrong, late or out of reach. */
class BlameTest {
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"LOST_ACKED_COMMIT", "ABORTED_BUT_APPLIED"})
  void blameNeedsNoLog(ModelBug bug) {
    runs()
        .forEach(
            run -> {
              run.load.ledger.inReach = false;
              Long version = run.strike(bug);
              run.windows(4);
              run.only(run.blamed(bug), version);
            });
  }

  @Test
  void oneCopyOutvotesThreeThatSkippedACommit() {
    runs()
        .forEach(
            run -> {
              run.load.ledger.inReach = run.load.random.nextBoolean();
              ModelLoad.Attempt attempt = run.load.draw();
              run.load.store.copies.get(run.copy).apply(++run.load.store.newest, attempt.writes());
              long version = run.load.store.newest;
              run.load.log(attempt, Outcome.COMMITTED, version);
              run.windows(4);
              run.only(COPIES.stream().filter(copy -> !copy.equals(run.copy)).toList(), version);
            });
  }

  @Test
  void noMixOfFaultsOnOneCopyIsBlamedOnAnother() {
    List<ModelBug> bugs =
        Stream.of(ModelBug.values())
            .filter(
                bug ->
                    bug.onOneCopy && bug.kind != Kind.WRONG_READ && bug.kind != Kind.MALFORMED_ROW)
            .toList();
    // Seed 480 has a transfer that read the primary between two of its faults.
    for (int seed : IntStream.concat(IntStream.of(480), IntStream.range(0, SEEDS * 4)).toArray()) {
      ModelRun run = new ModelRun(seed);
      run.load.ledger.inReach = run.load.random.nextBoolean();
      for (int strike = 0; strike < 12; strike++) {
        bugs.get(run.load.random.nextInt(bugs.size())).strike(run.load, run.copy);
        run.load.transfers(run.load.random.nextInt(3));
      }
      run.windows(2);
      assertThat(run.audit.findings)
          .as(run.name)
          .isNotEmpty()
          .allSatisfy(finding -> assertThat(finding.copies()).containsExactly(run.copy))
          .allSatisfy(run::assertReplays);
    }
  }

  @Test
  void aCopyWhoseReadsAreWrongStillSharesTheBlameForWhatItLists() {
    ModelRun run = new ModelRun(2);
    run.strike(ModelBug.COLLECTED_SNAPSHOT);
    Long version = run.strike(ModelBug.LOST_UPDATE);
    run.load.transfers(COMMITS);
    run.windows(2);
    assertThat(run.audit.findings)
        .extracting(finding -> finding.firstBadCommit() + " " + finding.copies())
        .containsExactlyInAnyOrder(version + " " + COPIES, "null " + List.of(run.copy));
  }

  @Test
  void theTotalOutvotesThreeCopiesThatRottedAlike() {
    ModelRun run = new ModelRun(1, 500);
    run.windows(2);
    List<String> rotten = COPIES.subList(0, 3);
    rotten.forEach(copy -> run.load.store.copies.get(copy).rot(17, "777"));
    run.windows(4);
    run.only(rotten, null);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_UPDATE", "TORN_REPLICATION", "SKIPPED_REPLICA_ENTRY", "BIT_ROT"})
  void aSilentCopyIsNotWaitedFor(ModelBug bug) {
    ModelRun run = new ModelRun(2);
    run.load.store.silent.add("replica-1");
    Long version = run.strike(bug);
    run.windows(2);
    run.only(run.blamed(bug), version);
  }

  @Test
  void aCopyThatComesBackIsAddedToTheBlame() {
    ModelRun run = new ModelRun(0);
    run.load.store.silent.add("follower");
    Long version = run.strike(ModelBug.LOST_UPDATE);
    run.windows(1);
    run.load.store.silent.clear();
    run.audit.changeLeader();
    run.audit.recheck();
    run.only(COPIES, version);
  }

  @Test
  void healthyCopiesAreClearedOnceTheFaultyPrimaryAnswers() {
    ModelRun run = new ModelRun(0);
    run.load.store.silent.add("primary");
    Long version = run.strike(ModelBug.TORN_REPLICATION);
    run.load.transfers(COMMITS);
    run.windows(1);
    assertThat(run.audit.findings).isNotEmpty().noneMatch(Finding::firstProven);
    run.load.store.silent.clear();
    run.audit.recheck();
    run.only(List.of("primary"), version);
  }

  @Test
  void aTransferThatReadThePrimaryBeforeItWasPutRightIsAKnockOn() {
    ModelRun run = new ModelRun(0);
    ModelLoad.Attempt late = run.load.draw();
    long version = run.load.store.newest + 1;
    run.load.commit(misledBy(run.load, late, late.receipt().to()));
    run.windows(2);
    assertThat(run.only(List.of("primary"), version).count()).isEqualTo(1);
  }

  @Test
  void aKnockOnLeadsToItsCauseThoughNoCheckHasReadThePrimary() {
    ModelRun run = new ModelRun(0);
    run.audit.unchecked.add("primary");
    ModelLoad.Attempt late = run.load.draw();
    long version = run.load.store.newest + 1;
    ModelLoad.Attempt misled = misledBy(run.load, late, late.receipt().to());
    run.audit.window(false);
    run.load.commit(misled);
    run.audit.window(false);
    run.only(List.of("primary"), version);
  }

  @Test
  void aSearchThatLosesASuspectSaysSoThoughItFoundAnotherFault() {
    ModelRun run = new ModelRun(7);
    long after = run.load.store.newest;
    Long torn = run.strike(ModelBug.TORN_REPLICATION);
    Long lost = run.strike(ModelBug.LOST_UPDATE);
    Map<Shard, ShardTally> tallies = new HashMap<>();
    COPIES.forEach(
        copy ->
            tallies.putAll(run.load.store.audit(Shard.history(copy, KeyRange.ALL, after, lost))));
    Suspicion window = new Suspicion.History(Set.of(Check.COMMITS), after, lost, tallies);
    run.load.store.silent.add(run.copy);
    assertThat(run.audit.investigate(window).missed()).containsExactly(run.copy);
    run.load.store.silent.clear();
    assertThat(run.audit.investigate(window).missed()).isEmpty();
    assertThat(run.audit.findings).extracting(Finding::firstBadCommit).containsExactly(torn, lost);
  }

  @Test
  void aKnockOnThatIsStruckItselfStillCountsAndExplainsTheNext() {
    ModelRun run = new ModelRun(8);
    ModelLoad.Attempt late = run.load.draw();
    long account = late.receipt().to();
    long version = run.load.store.newest + 1;
    run.load.commit(misledBy(run.load, misledBy(run.load, late, account), account));
    run.windows(2);
    assertThat(run.only(List.of("primary"), version).count()).isEqualTo(2);
  }

  @Test
  void twoBugsThatStrikeOneCommitAreTwoEntries() {
    ModelRun run = new ModelRun(8);
    ModelLoad.Attempt attempt = run.load.draw();
    long account = attempt.receipt().to();
    attempt.writes().put(account, Long.toString(run.load.balance(account) + 17));
    long version = run.load.commit(attempt, "primary", ModelBug.edit(w -> w.remove(account)));
    run.audit.window(false);
    assertThat(run.audit.findings)
        .extracting(finding -> finding.kind() + " " + finding.badAt() + " " + finding.copies())
        .containsExactlyInAnyOrder(
            "missing-leg " + version + " [primary]",
            "wrong-amount " + version + " " + COPIES.subList(1, 4));
  }

  /** Commits a transfer with a leg late on the primary, and returns one that read in the gap. */
  private static ModelLoad.Attempt misledBy(ModelLoad load, ModelLoad.Attempt late, long account) {
    Map<Long, String> leg = Map.of(account, late.writes().get(account));
    load.commit(late, "primary", ModelBug.edit(w -> w.remove(account)));
    ModelLoad.Attempt misled = load.draw();
    while (!misled.writes().containsKey(account)) {
      load.log(misled, Outcome.ABORTED, 0);
      misled = load.draw();
    }
    load.apply(load.beat(), "primary", ModelBug.edit(w -> w.putAll(leg)));
    return misled;
  }

  @Test
  void aFaultOfEveryCopyStaysOneEntryWhenOnlyOneIsInReach() {
    ModelRun run = new ModelRun(4);
    Long version = run.strike(ModelBug.LOST_ACKED_COMMIT);
    run.windows(1);
    run.load.store.silent.addAll(COPIES.subList(0, 3));
    run.strike(ModelBug.LOST_ACKED_COMMIT);
    run.windows(1);
    assertThat(run.only(COPIES, version).count()).isEqualTo(2);
  }

  @Test
  void aReceiptThatTheLogLostIsNotTheStoresFault() {
    ModelRun run = new ModelRun(0);
    run.load.transfers(COMMITS);
    run.load.apply(run.load.draw().writes());
    run.windows(2);
    assertThat(run.audit.findings).isEmpty();
    assertThat(run.audit.conclusions).containsExactly(Conclusion.RECORDS_LOST);
  }

  @Test
  void aRefusedTransferThatIsAppliedAfterItsRecordWasTrimmedIsAViolation() {
    runs()
        .forEach(
            run -> {
              ModelLoad.Attempt refused = run.load.draw();
              run.load.log(refused, Outcome.ABORTED, 0);
              run.windows(2);
              run.load.ledger.trim();
              long version = run.load.apply(run.load.prepare(refused).writes());
              run.windows(2);
              assertThat(run.only(COPIES, version).kind()).isEqualTo(Kind.ABORTED_COMMIT.label());
            });
  }

  @Test
  void aTrimmedCommitThatIsAppliedAgainIsARepeat() {
    ModelRun run = new ModelRun(4);
    ModelLoad.Attempt twice = run.load.draw();
    run.load.commit(twice);
    run.windows(2);
    run.load.ledger.trim();
    long version = run.load.apply(run.load.prepare(twice).writes());
    run.windows(2);
    assertThat(run.only(COPIES, version).kind()).isEqualTo(Kind.REPEATED_COMMIT.label());
  }

  @Test
  void aLeaderThatIsBehindTheTrimmingAccusesNobody() {
    ModelRun run = new ModelRun(4);
    run.load.transfers(COMMITS);
    run.load.ledger.trim();
    run.windows(2);
    assertThat(run.audit.findings).isEmpty();
  }

  @Test
  void aLogOutOfReachContradictsNothing() {
    ModelRun run = new ModelRun(0);
    run.load.ledger.inReach = false;
    run.windows(4);
    assertThat(run.audit.conclusions).containsExactly(Conclusion.NOTHING_YET);
  }

  @Test
  void aWorkersLateWordConvictsAVanishedCommit() {
    ModelRun run = new ModelRun(0);
    ModelLoad.Attempt attempt = run.load.draw();
    long version = ++run.load.store.newest;
    Transfer settled = run.load.log(attempt, Outcome.ABORTED, 0);
    run.windows(2);
    Transfer told =
        new Transfer(
            settled.stream(),
            settled.sequence(),
            settled.from(),
            settled.to(),
            settled.amount(),
            Outcome.COMMITTED,
            version,
            false);
    run.audit.investigate(new Suspicion.Dispute(told, settled));
    assertThat(run.only(COPIES, version).transfers()).containsExactly(told);
  }

  @Test
  void aLateWordOnACollectedVersionNamesTheCopiesThatHoldTheReceipt() throws Exception {
    ModelRun run = new ModelRun(0);
    ModelLoad.Attempt attempt = run.load.draw();
    long version = run.load.apply(attempt.writes());
    Transfer settled = run.load.log(attempt, Outcome.COMMITTED, version);
    run.load.store.collectedBelow = ++run.load.store.newest;
    Transfer told = run.load.log(attempt, Outcome.ABORTED, 0);
    run.load.store.silent.add("follower");
    run.audit.investigate(new Suspicion.Dispute(told, settled));
    assertThat(run.only(COPIES.subList(0, 3), version).unexamined()).containsExactly("follower");

    run.load.store.silent.clear();
    run.audit.review();
    Finding finding = run.only(COPIES, version);
    assertThat(finding.unexamined()).isEmpty();
    assertThat(finding.kind()).isEqualTo(Kind.DISPUTED_OUTCOME.label());

    String withoutSlots =
        run.audit.evidence.get(finding.id()).replaceAll("(?s),\\s*\"slots\" : \\[.*?]", "");
    assertThat(Replay.of(Evidence.parse(withoutSlots)).findings().get(0).copies())
        .containsExactly("primary");
  }

  @Test
  void aFindingOnAStreamFedFollowerSaysSo() {
    ModelRun run = new ModelRun(3);
    run.load.store.streamFed = true;
    run.audit.changeLeader();
    Long version = run.strike(ModelBug.SKIPPED_STREAM_ENTRY);
    run.windows(1);
    assertThat(run.only(List.of("follower"), version).summary()).contains("stream as delivered");
  }
}
