package io.ledgerwatch.audit.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.search.ModelLoad.Attempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A primary that is struck again and again, while several transfers are on their way at once. */
class KnockOnTest {
  private static final int IN_FLIGHT = 6;
  private static final int STRIKE_EVERY = 5;
  private static final int COMMITS_LATE = 3;

  /** A transfer, and the version at which it read the primary. */
  private record Flight(Attempt attempt, long readAt) {}

  @ParameterizedTest
  @EnumSource(names = {"LATE_LEG", "TORN_REPLICATION", "SILENT_CORRUPTION", "BIT_ROT"})
  void whatTheTransfersSpreadIsNoSecondEntry(ModelBug bug) {
    // With bit rot, seeds 10 and 39 rot one row twice: before a transfer commits, and around it.
    for (int seed :
        IntStream.concat(IntStream.of(10, 39), IntStream.range(0, ModelRun.SEEDS)).toArray()) {
      ModelRun run = new ModelRun(seed * 4, 8);
      long first = strike(run, bug, () -> {});
      run.only(List.of("primary"), bug == ModelBug.BIT_ROT ? null : first);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE_LEG", "TORN_REPLICATION", "SILENT_CORRUPTION"})
  void effectsThatAreFoundBeforeTheirCauseAreTakenBack(ModelBug bug) {
    for (int seed = 0; seed < ModelRun.SEEDS; seed++) {
      ModelRun run = new ModelRun(seed * 4, 8);
      Random faults = new Random(Hash.mix(seed, 1));
      long first = strike(run, bug, () -> disturb(run, faults));
      run.load.store.silent.clear();
      run.audit.unchecked.clear();
      run.audit.recheck();
      run.audit.review();
      assertThat(run.only(List.of("primary"), first).unexamined()).isEmpty();
    }
  }

  /** Each seed once left an entry that blamed an innocent commit, or a stale second one. */
  @ParameterizedTest
  @CsvSource({"BIT_ROT, 39", "LATE_LEG, 47"})
  void oneEntryIsLeftWhenUpToThreeCopiesComeAndGo(ModelBug bug, int seed) {
    ModelRun run = new ModelRun(seed * 4, 8);
    Random faults = new Random(Hash.mix(seed, 7));
    long first = strike(run, bug, () -> silenceSome(run, faults));
    run.load.store.silent.clear();
    run.audit.review();
    run.audit.recheck();
    run.audit.window(true);
    run.audit.review();
    Finding entry = run.only(List.of("primary"), bug == ModelBug.BIT_ROT ? null : first);
    assertThat(entry.unexamined()).isEmpty();
  }

  @Test
  void damageThatWasSeenWithoutAReplicaStillExplainsAWrongAmount() {
    ModelRun run = new ModelRun(104 * 4, 8);
    Random faults = new Random(Hash.mix(104, 7));
    strike(
        run,
        ModelBug.BIT_ROT,
        () -> {
          disturb(run, faults);
          run.audit.review();
        });
    run.load.store.silent.clear();
    run.audit.unchecked.clear();
    run.audit.review();
    run.audit.recheck();
    run.audit.window(true);
    run.audit.review();
    run.only(List.of("primary"), null);
  }

  private static void silenceSome(ModelRun run, Random faults) {
    int mask = faults.nextInt(15);
    run.load.store.silent.clear();
    IntStream.range(0, 4)
        .filter(i -> (mask >> i & 1) == 1)
        .forEach(i -> run.load.store.silent.add(ModelStore.COPIES.get(i)));
    if (faults.nextInt(3) == 0) {
      run.audit.changeLeader();
    }
    if (!run.audit.findings.isEmpty()) {
      run.audit.review();
    }
  }

  /** One copy, mostly the primary, is cut off or checked late, and the leader may change. */
  private static void disturb(ModelRun run, Random faults) {
    run.load.store.silent.clear();
    run.audit.unchecked.clear();
    String copy = ModelStore.COPIES.get(faults.nextBoolean() ? 0 : faults.nextInt(4));
    (faults.nextInt(3) == 0 ? run.load.store.silent : run.audit.unchecked).add(copy);
    if (faults.nextInt(3) == 0) {
      run.audit.changeLeader();
    }
  }

  @Test
  void aLostUpdateOnARowThatWasOnceDamagedIsASecondEntry() {
    ModelRun run = new ModelRun(8);
    ModelLoad load = run.load;
    Attempt healing = load.draw();
    long account = healing.receipt().to();
    load.store.copies.get("primary").rot(account, healing.writes().get(account));
    load.commit(healing);
    run.audit.window(true);
    Attempt lost = load.draw();
    while (!lost.writes().containsKey(account)) {
      load.log(lost, Outcome.ABORTED, 0);
      lost = load.draw();
    }
    lost.writes().put(account, "777");
    long version = load.commit(lost);
    run.audit.window(true);
    assertThat(run.audit.findings)
        .extracting(finding -> finding.firstBadCommit() + " " + finding.copies())
        .containsExactly("null [primary]", version + " " + ModelStore.COPIES);
  }

  /** Returns the first version that was struck. */
  private static long strike(ModelRun run, ModelBug bug, Runnable beforeWindow) {
    ModelLoad load = run.load;
    List<Flight> flights = new ArrayList<>();
    Map<Long, Long> writtenAt = new HashMap<>();
    Map<Long, String> owed = new HashMap<>();
    long first = Long.MAX_VALUE;
    int commits = 0;
    while (commits < ModelRun.COMMITS) {
      while (flights.size() < IN_FLIGHT) {
        flights.add(new Flight(load.draw(), load.store.newest));
      }
      Flight flight = flights.remove(load.random.nextInt(IN_FLIGHT));
      Attempt attempt = flight.attempt();
      if (attempt.writes().keySet().stream()
          .anyMatch(key -> writtenAt.getOrDefault(key, 0L) > flight.readAt())) {
        load.log(attempt, Outcome.ABORTED, 0);
        continue;
      }
      Map<Long, String> onPrimary = new HashMap<>(attempt.writes());
      owed.keySet().removeAll(onPrimary.keySet());
      boolean due = commits % STRIKE_EVERY == 0;
      long other = ModelBug.bystander(load, attempt);
      String altered = Long.toString(load.balance(other) + 1);
      if (due && bug == ModelBug.SILENT_CORRUPTION) {
        onPrimary.put(other, altered);
      } else if (due && bug != ModelBug.BIT_ROT) {
        long leg = load.random.nextBoolean() ? attempt.receipt().from() : attempt.receipt().to();
        owed.put(leg, onPrimary.remove(leg));
      } else if (commits % STRIKE_EVERY == COMMITS_LATE && bug == ModelBug.LATE_LEG) {
        onPrimary.putAll(owed);
        owed.clear();
      }
      long version = load.commit(attempt, "primary", writes -> onPrimary);
      if (due && bug == ModelBug.BIT_ROT) {
        load.store.copies.get("primary").rot(other, altered);
      }
      attempt.writes().keySet().forEach(key -> writtenAt.put(key, version));
      first = Math.min(first, version);
      if (++commits % 13 == 0) {
        beforeWindow.run();
        run.audit.window(load.random.nextBoolean());
      }
    }
    run.audit.window(true);
    return first;
  }
}
