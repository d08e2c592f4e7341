package io.ledgerwatch.harness.deputy;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.IntentLogReader.Outcomes;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.deputy.DeputyCalls.Order;
import io.ledgerwatch.harness.deputy.DeputyCalls.Report;
import io.ledgerwatch.harness.deputy.DeputyCalls.Stretch;
import io.ledgerwatch.harness.log.reader.LogKeeper;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupJoinTest {
  private static final long STREAM = Streams.id(0, 1);
  private static final Bank BANK = new Bank(1, 8, 80, 0, 5);

  private final World world = new World(1);
  private final SimNode node = world.start("deputy");
  private byte state = Outcomes.ACKNOWLEDGED;
  private int transfers = 1;
  private long firm = 1;
  private int fetches;
  private final List<TransferId> read = new ArrayList<>();
  private Predicate<TransferId> shown = fence -> false;
  private final GroupJoin join =
      new GroupJoin(
          1,
          new Join(BANK, 64, 0, Join.State.opening(0)),
          false,
          node,
          from -> CompletableFuture.completedFuture(page()),
          stretch -> {
            fetches++;
            return CompletableFuture.completedFuture(List.of());
          },
          this::readFences);

  @Test
  void aCommitIsOverdueOnlyAtAHeartbeatSentAfterTheLeaderHeardOfItsPoll() {
    int poll = obey(1, Map.of()).polls();
    assertThat(obey(2, Map.of(), stretch(1, poll - 1)).overdue()).isEmpty();
    assertThat(obey(3, Map.of(), stretch(2, poll)).overdue())
        .containsExactly(new TransferId(STREAM, 0));
  }

  @Test
  void anOrderThatIsRepeatedOrLateJoinsNothingTwice() {
    obey(2, Map.of(), stretch(1, 0));
    obey(1, Map.of(), stretch(1, 0), stretch(2, 0));
    assertThat(obey(3, Map.of(), stretch(1, 0)).joined()).isEqualTo(1);
    assertThat(fetches).isEqualTo(1);
  }

  @Test
  void aSettlementClearsOnlyOnceTheLeaderHasFoundItsFence() {
    state = Outcomes.FENCED;
    obey(1, Map.of(), stretch(1, 0));
    Report waiting = obey(2, Map.of());
    assertThat(waiting.cleared()).isZero();
    assertThat(obey(3, waiting.fences().byStream()).cleared()).isEqualTo(1);
  }

  @Test
  void theDeputyReadsEachFenceOnceAfterAHeartbeatAndTellsOnlyOfThoseThatItMisses() {
    state = Outcomes.FENCED;
    transfers = 10_000;
    firm = transfers;
    shown = fence -> fence.sequence() != 9000;
    obey(1, Map.of(), stretch(1, 0));
    assertThat(read).as("no heartbeat has followed them").isEmpty();

    obey(2, Map.of());
    Report missing = obey(3, Map.of());

    assertThat(read).hasSize(transfers).doesNotHaveDuplicates();
    assertThat(missing.fences().byStream()).isEqualTo(Map.of(STREAM, Set.of(9000L)));
    assertThat(missing.cleared()).isZero();
    assertThat(obey(4, missing.fences().byStream()).cleared()).isEqualTo(1);
  }

  @Test
  void thePlacesOfSettledTransfersTravelInAFewBytesEach() {
    List<Join.Shown> places =
        IntStream.range(0, 10_000)
            .mapToObj(
                i -> new Join.Shown(new TransferId(STREAM + i / 500, i % 500), 9_000_000L - i))
            .toList();
    Out sent = new Out().json(PackedPlaces.of(places));
    Map<TransferId, Long> positions = new HashMap<>();
    sent.toIn().json(PackedPlaces.class).addTo(positions);

    assertThat(sent.size()).isLessThan(5 * places.size());
    assertThat(places).allMatch(one -> positions.get(one.id()) == one.position());
  }

  @Test
  void whileAGroupHasNoQuorumEachOfItsFencesGoesToTheLeaderOnceAndAFewAtATime() {
    state = Outcomes.FENCED;
    transfers = 10_000;
    firm = 0;
    List<Long> reported = new ArrayList<>();
    Map<Long, Set<Long>> found = Map.of();

    for (int order = 1; order <= 20; order++) {
      found = obey(order, found).fences().byStream();
      assertThat(found.getOrDefault(STREAM, Set.of()).size())
          .isLessThanOrEqualTo(GroupJoin.FENCES_IN_A_REPORT);
      found.values().forEach(reported::addAll);
    }

    assertThat(reported).hasSize(transfers).doesNotHaveDuplicates();
  }

  @Test
  void aLeaderThatSeeksNoFencesIsToldOfNone() {
    state = Outcomes.FENCED;
    obey(1, Map.of());
    obey(2, Map.of());
    Report report =
        await(join.obey(new Order(0, 1, 3, 1, List.of(stretch(1, 0)), Map.of(), 0, 0, 0)));

    assertThat(report.fences().byStream()).isEmpty();
    assertThat(report.cleared()).isZero();
  }

  @Test
  void fencesThatWaitedForTheirTurnAreDatedByThePollThatFirstToldOfThem() {
    state = Outcomes.FENCED;
    transfers = 2 * GroupJoin.FENCES_IN_A_REPORT;
    obey(1, Map.of());
    transfers++;
    DeputyCalls.Fences first = obey(2, Map.of()).fences();
    DeputyCalls.Fences second = obey(3, first.byStream()).fences();
    DeputyCalls.Fences third = obey(4, second.byStream()).fences();

    assertThat(List.of(first.poll(), second.poll(), third.poll())).containsExactly(1, 1, 2);
    assertThat(third.byStream()).isEqualTo(Map.of(STREAM, Set.of(transfers - 1L)));
  }

  @Test
  void twoLeadersHaveTheirOwnJoinsAndALateAppointmentPassesForNone() {
    RunSpec spec = Specs.of(BANK, 1, 10, 1, 1, 1);
    new Deputy(
        spec,
        node,
        node,
        new LogKeeper(spec, node, node, open -> null),
        keys -> null,
        false,
        world.random());
    SimNode one = world.start("one");
    SimNode other = world.start("other");
    long first = appoint(one);
    long second = appoint(other);
    assertThat(List.of(isObeyed(one, first), isObeyed(other, second), isObeyed(other, first)))
        .containsExactly(true, true, false);
    appoint(one);
    assertThat(isObeyed(one, first)).isFalse();
  }

  @Test
  void aThirdLeadersJoinTakesThePlaceOfTheOneThatHasLongestHadNoOrder() {
    RunSpec spec = Specs.of(BANK, 1, 10, 1, 1, 1);
    LogKeeper log = new LogKeeper(spec, node, node, open -> null);
    new Deputy(spec, node, node, log, keys -> null, false, world.random());
    SimNode one = world.start("one");
    SimNode other = world.start("other");
    long first = appoint(one);
    long second = appoint(other);
    isObeyed(one, first);
    appoint(world.start("third"));

    assertThat(List.of(isObeyed(one, first), isObeyed(other, second))).containsExactly(true, false);
  }

  private CompletableFuture<BitSet> readFences(List<TransferId> fences) {
    read.addAll(fences);
    BitSet found = new BitSet();
    IntStream.range(0, fences.size()).forEach(i -> found.set(i, shown.test(fences.get(i))));
    return CompletableFuture.completedFuture(found);
  }

  private long appoint(SimNode leader) {
    Out body = new Out().json(new DeputyCalls.Appointment(0, 0, Join.State.opening(0)));
    return await(leader.call("deputy", DeputyCalls.APPOINT, body, Duration.ofSeconds(1))).fixed();
  }

  private boolean isObeyed(SimNode leader, long id) {
    Out body = new Out().json(new Order(0, id, 1, 0, List.of(), Map.of(), 0, 0, 0));
    return await(
        leader
            .call("deputy", DeputyCalls.ORDER, body, Duration.ofSeconds(1))
            .handle((reply, failure) -> failure == null));
  }

  private IntentLogReader.Page page() {
    byte[] states = new byte[transfers];
    Arrays.fill(states, state);
    return new IntentLogReader.Page(
        true,
        List.of(
            new Outcomes(STREAM, 0, firm, false, states, new long[transfers], new int[transfers])));
  }

  private static Stretch stretch(long window, int duePoll) {
    return new Stretch(window - 1, window, "primary", List.of(), 0, duePoll, true, false);
  }

  private Report obey(int number, Map<Long, Set<Long>> found, Stretch... stretches) {
    return await(
        join.obey(new Order(0, 1, number, 1, List.of(stretches), found, number - 1, 0, 0)));
  }

  private <T> T await(CompletableFuture<T> future) {
    assertThat(world.runUntil(future::isDone, Duration.ofSeconds(2))).isTrue();
    return future.join();
  }
}
