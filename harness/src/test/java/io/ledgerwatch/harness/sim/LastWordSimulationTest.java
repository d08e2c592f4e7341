package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.node.ObjectNode;

/** What one auditor alone knows must reach the verdict, however late its beats are. */
class LastWordSimulationTest {
  @ParameterizedTest
  @EnumSource(Deafness.class)
  void aWrongReadFailsTheRunThoughTheLeaderDoesNotHearItsReader(Deafness deafness) {
    assertThat(Schedules.requireAllHold(6, seed -> new Misread(seed, deafness)))
        .containsKey("misread");
  }

  @Test
  void aReasonAgainstAPassOutlivesTheReaderThatGaveIt() {
    assertThat(Schedules.requireAllHold(4, seed -> new DyingReader(-seed))).containsKey("died");
  }

  @Test
  void whatOneAuditorLeftUncheckedIsInEveryReport() {
    Schedules.requireAllHold(2, Unchecked::new);
  }

  enum Deafness {
    NONE,
    /** The reader is cut off from all other nodes for three seconds. */
    CUT_OFF,
    /** Its beats go on, as while an earlier exchange of facts is still under way. */
    BEATS_WITHOUT_FACTS
  }

  /** Has a node answer beats with no facts at all. */
  private static void muffle(SimNode node) {
    Method beat = new Method("audit.beat");
    Network.Handler handler = node.handler(beat);
    node.serve(
        beat,
        (from, body) ->
            handler
                .handle(from, body)
                .thenApply(
                    reply -> {
                      ObjectNode json = reply.toIn().json(ObjectNode.class);
                      json.putObject("facts");
                      return new Out().json(json);
                    }));
  }

  /** In the close, one read of an auditor that does not lead finds no rows. */
  private static final class Misread extends RunSchedule {
    private final Deafness deafness;

    Misread(long seed, Deafness deafness) {
      super(seed, false);
      this.deafness = deafness;
      troubled = false;
      reading = true;
      modes.removeAll(List.of(Mode.NO_HISTORY, Mode.NO_OLD_READS));
    }

    @Override
    public void plan() {}

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Rows> read(String copy, long position, long[] keys) {
          return super.read(copy, position, keys)
              .thenApply(rows -> strikes(node, keys) ? none(node, rows) : rows);
        }
      };
    }

    private boolean strikes(SimNode node, long[] keys) {
      return !world.markers().containsKey("misread")
          && spec.auditors().contains(node.self())
          && Arrays.stream(keys).anyMatch(Text::isAccount)
          && state(node.self()).phase() == RunState.Phase.CLOSING
          && !state(node.self()).leader().equals(node.self());
    }

    private Rows none(SimNode node, Rows right) {
      world.mark("misread");
      if (deafness == Deafness.CUT_OFF) {
        List<String> others = Specs.nodes(spec);
        others.forEach(other -> world.cut(node.self(), other));
        world.after(
            3000 * World.MILLISECOND,
            () -> others.forEach(other -> world.heal(node.self(), other)));
      } else if (deafness == Deafness.BEATS_WITHOUT_FACTS) {
        muffle(node);
      }

      Rows wrong = new Rows(right.version(), right.size());
      Arrays.stream(right.keys().toArray()).forEach(key -> wrong.add(key, null));
      return wrong;
    }

    @Override
    public void judge(RunState report) {
      if (world.markers().containsKey("misread")) {
        require(
            report.ending().verdict() == Verdict.FAIL,
            Broken.Invariant.PASS_EARNED,
            "a read was wrong",
            report);
      } else {
        requirePass(report);
      }
    }
  }

  /** No beat has facts, and the node that doubts a receipt dies as soon as it has given a tally. */
  private static final class DyingReader extends BorrowerSimulationTest.Stranger {
    DyingReader(long seed) {
      super(seed);
    }

    @Override
    public void boot(String name) {
      super.boot(name);
      if (!spec.auditors().contains(name) || name.equals(spec.auditors().get(0))) {
        return;
      }

      SimNode node = world.node(name);
      muffle(node);
      Method tally = new Method("audit.tally");
      Network.Handler handler = node.handler(tally);
      node.serve(
          tally,
          (from, body) ->
              handler
                  .handle(from, body)
                  .whenComplete(
                      (reply, failure) -> {
                        if (reply != null
                            && shelf(name).filter(saved -> !saved.facts().clean()).isPresent()) {
                          world.mark("died");
                          world.after(1, node::kill);
                        }
                      }));
    }
  }

  /** The last stand-in, which is given no piece, has a sentence that none of its beats brings. */
  private static final class Unchecked extends RunSchedule {
    private static final String SENTENCE = "Only this node knows.";

    Unchecked(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    public void plan() {
      List<String> all = Roster.of(spec).all();
      underLoad(1000, 2000, () -> tell(world.node(all.get(all.size() - 1))));
    }

    private static void tell(SimNode node) {
      muffle(node);
      Method beat = new Method("audit.beat");
      Network.Handler handler = node.handler(beat);
      node.serve(
          beat,
          (from, body) -> {
            ObjectNode update = body.json(ObjectNode.class);
            update.withObjectProperty("facts").withArrayProperty("skipped").add(SENTENCE);
            return handler.handle(from, new Out().json(update).toIn());
          });
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      assertThat(report.notChecked()).contains(SENTENCE);
    }
  }
}
