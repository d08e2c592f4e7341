package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.auditor.RunObserver.Known;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.wire.Out;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunObserverTest {
  private static final Bank BANK = new Bank(7, 3, 301, 0, 5);
  private static final Setting SETTING = new Setting(BANK, List.of("a", "b"), false, true);

  private final World world = new World(1);
  private final SimNode auditor = world.start("auditor-1");
  private final RunObserver observer =
      new RunObserver(
          Specs.of(BANK, 1, 1, 1, 1, 1), world.start("launcher"), true, world::nowNanos);
  private int folders;

  @TempDir Path dir;

  @Test
  void anotherLeadersLaterFindingDoesNotHideTheFirstBadCommit() {
    poll(saved(Phase.CLOSING, wrong("a", 5, 1)), true);
    poll(saved(Phase.LOAD), true);
    Known last = poll(saved(Phase.ENDED, wrong("b", 9, 2)), true);

    assertThat(last.state().findings()).extracting(Finding::badAt).containsExactly(5L, 9L);
    assertThat(last.saved().evidence()).hasSize(2);
  }

  @Test
  void aNodeThatIsOutOfDateCountsOnlyForItsFindings() {
    poll(saved(Phase.CLOSING), true);

    assertThat(poll(saved(Phase.OPENING), false).state().phase()).isEqualTo(Phase.CLOSING);
    Known last = poll(saved(Phase.LOAD, wrong("a", 5, 1)), false);
    assertThat(last.state().phase()).isEqualTo(Phase.CLOSING);
    assertThat(last.state().findings()).hasSize(1);
  }

  @Test
  void aFindingOnADiskCountsThoughTheRunEndedWithoutIt() {
    poll(saved(Phase.ENDED), true);
    Known last = observer.recall(saved(Phase.LOAD, wrong("a", 5, 1)));

    assertThat(last.state().phase()).isEqualTo(Phase.ENDED);
    assertThat(last.state().findings()).hasSize(1);
  }

  @Test
  void aFindingStaysWhenItsExhibitsAreNotSentAgain() {
    Saved failed = saved(Phase.CLOSING, wrong("a", 5, 1));
    List<Finding> first = poll(failed, true).state().findings();

    assertThat(poll(failed, true).state().findings()).hasSize(1).isEqualTo(first);
  }

  private Known poll(Saved saved, boolean reachesStore) {
    auditor.serve(
        RunObserver.STATE,
        (from, body) -> {
          Saved sent =
              saved.with(saved.facts().beyond(body.json(RunObserver.Question.class).digest()));
          return CompletableFuture.completedFuture(
              new Out()
                  .json(
                      new RunObserver.Answer(
                          "auditor-1", sent, saved.facts().digest(), reachesStore)));
        });
    CompletableFuture<Optional<Known>> answer = observer.poll();
    world.runUntil(answer::isDone, Duration.ofSeconds(10));
    return answer.join().orElseThrow();
  }

  private Saved saved(Phase phase, Exhibit... exhibits) {
    FactKeeper keeper =
        new FactKeeper(
            auditor,
            SETTING,
            new FactFiles(dir.resolve("node-" + folders++), Runnable::run),
            Clock.fixed(Instant.EPOCH, ZoneOffset.UTC));
    keeper.learn(Facts.of(phase, RunClock.ZERO));
    keeper.file(List.of(exhibits), Check.COMMITS, Instant.EPOCH, List.of());
    return keeper.all();
  }

  /** A commit that changes one balance, with no receipt. */
  private static Exhibit wrong(String copy, long position, long account) {
    Exhibit.Change change = new Exhibit.Change(position, account, "100", "104");
    return new ListingExhibit(copy, position - 1, position, List.of(), List.of(change));
  }
}
