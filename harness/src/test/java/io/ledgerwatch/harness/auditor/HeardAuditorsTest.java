package io.ledgerwatch.harness.auditor;

import static io.ledgerwatch.harness.auditor.LeaderUpdate.Cargo.FULL;
import static io.ledgerwatch.harness.auditor.LeaderUpdate.Cargo.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeardAuditorsTest {
  private final World world = new World(1);
  private final SimNode leader = world.start("leader");
  private final SimNode other = world.start("other");
  private final List<String> peers = List.of("other");
  private final HeardAuditors auditors =
      new HeardAuditors(
          leader,
          leader,
          new Roster(peers, List.of(), peers, List.of()),
          new Pulse(leader, leader, peers));
  private final List<LeaderUpdate.Cargo> sent = new ArrayList<>();

  HeardAuditorsTest() {
    LeaderUpdate.Reply reply =
        new LeaderUpdate.Reply(
            Facts.NONE, Facts.Digest.NONE, null, null, 0, Map.of(), Map.of(), List.of(), 0);
    other.serve(
        LeaderUpdate.METHOD,
        (from, body) -> CompletableFuture.completedFuture(new Out().json(reply)));
  }

  @Test
  void aPeerThatDoesNotAnswerIsSentFactsOnce() {
    other.pause();
    beat(4);
    other.resume();
    world.run(LeaderUpdate.PERIOD);
    beat(2);

    assertThat(sent).containsExactly(FULL, NONE, NONE, NONE, FULL, FULL);
  }

  @Test
  void factsThatWereLostAreSentAgainAtTheNextAnswerOrInTime() {
    world.cut("leader", "other");
    beat(1);
    world.run(Duration.ofSeconds(5));
    beat(2);
    world.heal("leader", "other");
    beat(2);

    assertThat(sent).containsExactly(FULL, FULL, NONE, NONE, FULL);
  }

  @Test
  void theLeaderOfALargeRunTakesOnAllTheRowsOnlyOnceItHasLongHeardNoReader() {
    Roster large = new Roster(List.of("leader", "other"), List.of(), List.of("leader"), peers);
    HeardAuditors heard =
        new HeardAuditors(leader, leader, large, new Pulse(leader, leader, peers));

    world.run(Duration.ofSeconds(5));
    assertThat(heard.readers()).isEmpty();

    world.run(Duration.ofSeconds(5));
    assertThat(heard.readers()).containsExactly("leader");
  }

  private void beat(int times) {
    for (int i = 0; i < times; i++) {
      auditors.send(
          audience -> {
            sent.add(audience.cargo());
            return null;
          },
          reply -> {});
      world.run(LeaderUpdate.PERIOD);
    }
  }
}
