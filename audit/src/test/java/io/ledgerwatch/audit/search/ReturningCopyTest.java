package io.ledgerwatch.audit.search;

import static io.ledgerwatch.audit.search.ModelStore.COPIES;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy that was out of reach during a search. No check is made again here: only a review. */
class ReturningCopyTest {
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"PREMATURE_SNAPSHOT", "COLLECTED_SNAPSHOT"})
  void itIsBlamedOrClearedByAnyLeaderWithoutTheLog(ModelBug bug) {
    for (int seed = 0; seed < ModelRun.SEEDS / 2; seed++) {
      ModelRun run = new ModelRun(seed, 500);
      String away = COPIES.get(bug.onOneCopy ? 1 + seed % 4 % 3 : seed % 4);
      run.load.store.silent.add(away);
      Long version = run.strike(bug);
      run.audit.window(true);
      Finding first = run.only(run.blamed(bug), version);
      assertThat(first.unexamined()).containsExactly(away);

      run.load.store.silent.clear();
      run.load.ledger.inReach = false;
      if (seed % 2 == 0) {
        run.audit.changeLeader();
      }
      run.audit.review();
      Finding last = run.only(run.blamed(bug), version);
      assertThat(last.unexamined()).isEmpty();
      assertThat(last.firstProven()).isEqualTo(version != null);
      assertThat(last.kind()).isEqualTo(bug.kind.label());
      assertThat(last.check()).isEqualTo(first.check());
      assertThat(last.namedAt()).isEqualTo(first.namedAt());
    }
  }

  @Test
  void itIsAddedOnAStoreWithoutRowHistory() {
    ModelRun run = new ModelRun(1, 500);
    run.load.store.hasHistory = false;
    run.load.store.silent.add("follower");
    Long version = run.strike(ModelBug.LOST_ACKED_COMMIT);
    run.audit.window(true);
    run.load.store.silent.clear();
    run.audit.review();
    run.only(COPIES, version);
  }

  @Test
  void copiesThatAreNeverWithinReachTogetherAreAllListed() {
    ModelRun run = new ModelRun(0);
    Set<String> silent = run.load.store.silent;
    silent.addAll(COPIES.subList(1, 4));
    Long version = run.strike(ModelBug.LOST_ACKED_COMMIT);
    run.audit.window(false);
    for (String back : COPIES.subList(1, 4)) {
      silent.addAll(COPIES);
      silent.remove(back);
      run.audit.changeLeader();
      run.audit.review();
    }
    assertThat(run.only(COPIES, version).firstProven()).isTrue();
  }

  @Test
  void aRowThatRottedOnItTooIsAdded() {
    ModelRun run = new ModelRun(1, 500);
    List<String> rotten = COPIES.subList(2, 4);
    rotten.forEach(copy -> run.load.store.copies.get(copy).rot(17, "777"));
    run.load.store.silent.add("follower");
    run.audit.window(true);
    run.only(List.of("replica-2"), null);
    run.load.store.silent.clear();
    run.audit.review();
    run.only(rotten, null);
  }

  @Test
  void aCommitThatOneRottenCopyBlamedIsClearedByTheOthers() {
    ModelRun run = new ModelRun(0);
    run.load.store.hasHistory = false;
    run.load.store.silent.addAll(COPIES.subList(1, 4));
    ModelLoad.Attempt attempt = run.load.draw();
    long version = run.load.commit(attempt);
    run.load.store.copies.get("primary").rot(attempt.receipt().to(), "777");
    run.audit.window(true);
    run.only(List.of("primary"), version);
    run.load.store.silent.clear();
    run.audit.review();
    run.only(List.of("primary"), null);
  }

  @Test
  void oneThatStaysAwayIsStatedAsNotExamined() {
    ModelRun run = new ModelRun(0);
    run.load.store.silent.add("follower");
    Long version = run.strike(ModelBug.LOST_ACKED_COMMIT);
    run.audit.window(false);
    run.audit.review();
    assertThat(Explanation.of(run.only(COPIES.subList(0, 3), version)))
        .anyMatch(line -> line.contains("not examined on follower"));
  }
}
