package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.AppliedFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that wait for the store, on a cluster whose members are files. The test is the clock. */
class WaitingFaultsTest {
  private static final String HOLD =
      "action='kill', target='store-leader', until='leader-changed', for='70s'";

  @TempDir Path dir;
  private final Map<Integer, AppliedFault> applied = new TreeMap<>();
  private final List<String> said = new ArrayList<>();
  private final List<Reason> unwell = new ArrayList<>();
  private final AtomicInteger questions = new AtomicInteger();
  private volatile String leader = "member-1";
  private volatile String server = "the primary";
  private volatile Optional<String> ailment = Optional.empty();
  private boolean commits = true;
  private long now;
  private Plan plan;
  private Supervisor supervisor;
  private FaultRecordBook book;
  private Injector injector;

  private final class Cluster implements MemberProbe {
    @Override
    public Optional<String> leader() {
      questions.incrementAndGet();
      return Optional.of(leader).filter(node -> life(node).isPresent());
    }

    @Override
    public void failover(String old) {}

    @Override
    public Optional<String> serverBehind(String member) {
      return Optional.of(server);
    }

    @Override
    public Optional<String> life(String member) {
      return Optional.of("").filter(life -> !Files.exists(dir.resolve(member)));
    }

    @Override
    public Optional<String> ailment() {
      questions.incrementAndGet();
      return ailment;
    }
  }

  private void start(String commands, String... faults) throws IOException {
    plan =
        PlanFile.of(
                "plan",
                """
        faults = [{%s}]
        pass.max_pause = '2s'
        store.kind = 'etcd'
        store.endpoints = ['a:1', 'b:1', 'c:1']
        [store.commands]
        kill = 'touch "$LEDGERWATCH_RUN/$LEDGERWATCH_NODE"'
        restart = 'rm "$LEDGERWATCH_RUN/$LEDGERWATCH_NODE"'
        %s
        """
                    .formatted(String.join("}, {", faults), commands))
            .plan();
    RunFolder folder = new RunFolder(dir);
    supervisor = new Supervisor(folder);
    Files.createDirectories(folder.logs());
    book = new FaultRecordBook(folder, plan);
    injector = injector(true);
  }

  private Injector injector(boolean first) {
    Injector.Listener listener =
        new Injector.Listener(
            fault -> applied.put(fault.number(), fault),
            said::add,
            said::add,
            unwell::add,
            (who, at) -> {});
    return new Injector(plan, Topology.of(plan), supervisor, new Cluster(), first, book, listener);
  }

  @AfterEach
  void stop() throws IOException {
    injector.close();
    book.close();
    supervisor.close();
  }

  private void until(BooleanSupplier condition) {
    await()
        .pollInterval(Duration.ofMillis(20))
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              now++;
              if (commits) {
                injector.committed(now);
              }
              injector.advance(now, "", true);
              injector.settle();
              return condition.getAsBoolean();
            });
  }

  /** Long enough for any answer to have had its effect. */
  private void askAgain() {
    int before = questions.get();
    until(() -> questions.get() > before + 2);
  }

  private void step(int times) {
    long end = now + times;
    until(() -> now == end);
  }

  @Test
  void aLeaderIsHeldUntilASuccessorHasAcknowledgedTransfers() throws IOException {
    start("", "at='0s', " + HOLD);
    until(() -> !applied.isEmpty());
    now = 30_000;
    askAgain();
    commits = false;
    leader = "member-2";
    step(40);
    assertThat(injector.down()).containsExactly("member-1");
    assertThat(injector.needsLoad()).isTrue();
    commits = true;
    until(() -> injector.down().isEmpty());
    assertThat(dir.resolve("member-1")).doesNotExist();
    assertThat(injector.needsLoad()).isFalse();
    assertThat(said).isEmpty();
  }

  @Test
  void aHoldEndsOnceAnotherServerLeadsAtTheSameAddress() throws IOException {
    start(
        "slow = 'true'\nundo-slow = 'touch \"$LEDGERWATCH_RUN/undone\"'",
        "at='0s', " + HOLD.replace("kill", "slow"));
    until(() -> !applied.isEmpty());
    askAgain();
    assertThat(dir.resolve("undone")).doesNotExist();

    server = "the standby";

    until(() -> Files.exists(dir.resolve("undone")));
    assertThat(said).isEmpty();
  }

  @Test
  void aHoldThatRunsOutEndsAndSaysSo() throws IOException {
    start("", "at='0s', " + HOLD);
    until(() -> !applied.isEmpty());
    now = 71_000;
    until(() -> injector.down().isEmpty());
    String words = "the wait for \"leader-changed\" ran out: no other member took the writes";
    assertThat(applied.values())
        .singleElement()
        .extracting(AppliedFault::detail)
        .asString()
        .contains(words);
    assertThat(said).singleElement().asString().contains("faults[0]", words);
  }

  @Test
  void aFaultDoesNotRecurWhileItIsHeld() throws IOException {
    start("", "at='0s', every='1s', " + HOLD);
    until(() -> !applied.isEmpty());
    commits = false;
    leader = "member-2";
    now = 5000;
    step(20);
    assertThat(applied).hasSize(1);
  }

  @Test
  void aLongHoldSwallowsNoLaterMoveAndLoadGoesOnUntilTheClusterIsWellAgain() throws IOException {
    start(
        "",
        "after='ready', at='0s', " + HOLD,
        "after='ready', at='0s', action='kill', target='member-3', for='1s'",
        "after='previous', at='500ms', action='kill', target='member-1', for='1s'");
    until(() -> !applied.isEmpty());
    now = 65_000;
    leader = "member-2";
    ailment = Optional.of("member-1 is rewinding");
    until(() -> injector.down().isEmpty());
    askAgain();
    assertThat(applied).containsOnlyKeys(1);
    ailment = Optional.empty();
    until(() -> applied.size() == 2);
    step(5);
    assertThat(injector.down()).containsExactly("member-3");
    now += 500;
    step(1);
    assertThat(injector.down()).containsOnly("member-1", "member-3");
    ailment = Optional.of("member-3 is behind");
    now += 1000;
    askAgain();
    assertThat(injector.needsLoad()).isTrue();
    ailment = Optional.empty();
    until(() -> !injector.needsLoad());
    assertThat(unwell).isEmpty();
  }

  @Test
  void afterReadyWaitsForAFaultAboveThatIsYetToComeUnlessThatRecurs() throws IOException {
    start(
        "",
        "at='5s', action='kill', target='member-3', for='1s'",
        "at='9s', every='9s', action='kill', target='member-3', for='1s'",
        "after='ready', at='0s', action='kill', target='member-2', for='1s'");
    for (int i = 0; i < 20; i++) {
      step(5);
    }
    assertThat(applied).isEmpty();
    now = 5000;
    step(5);
    assertThat(applied).containsOnlyKeys(1);
    now = 6000;
    until(() -> applied.containsKey(3));
    assertThat(applied).containsOnlyKeys(1, 3);
  }

  @ParameterizedTest
  @CsvSource({
    "echo lagging; false, status 1; see",
    "no-such-tool, status 127",
    "sleep 600, did not end within 2 s"
  })
  void aReadyThatNeverComesIsNamedBeforeTheRunAndBeforeAMove(String script, String how)
      throws IOException {
    start("ready = '" + script + "'", "after='ready', at='0s', " + HOLD);
    step(1);
    ReadyCommand.of(plan, supervisor.folder())
        .orElseThrow()
        .await(() -> false, () -> false)
        .ifPresent(unwell::add);
    now = 2100;
    until(() -> !injector.needsLoad());
    assertThat(applied).isEmpty();
    assertThat(unwell)
        .hasSize(2)
        .allMatch(reason -> reason.code() == ReasonCode.NOT_READY)
        .allSatisfy(
            reason ->
                assertThat(reason.text())
                    .contains("store.commands.ready", how)
                    .doesNotContain("lagging"));
  }

  @Test
  void aLeaderWhoseStandbysAreHeldBackIsStruckThoughItNoLongerSaysThatItLeads() throws IOException {
    start(
        "", "at='0s', action='kill', target='store-standby'", "after='previous', at='1s', " + HOLD);
    until(() -> !applied.isEmpty());
    leader = "member-2";
    now += 1000;
    step(2);
    assertThat(injector.down()).contains("member-1");
  }

  @Test
  void aReadyThatIsMissingIsNotWaitedForAndAHoldNeedsItsUndo() throws IOException {
    start("ready = 'no-such-tool'\npause = 'true'", "at='0s', " + HOLD);
    assertThat(
            ReadyCommand.of(plan, supervisor.folder())
                .orElseThrow()
                .await(() -> false, () -> false))
        .isPresent();
    assertThat(Files.readAllLines(supervisor.folder().log("ready"))).hasSize(1);
    assertThatThrownBy(PlanFile.of("plan", plan.toToml()).set("faults.0.action=pause")::plan)
        .hasMessageContaining("needs store.commands.resume");
    assertThatThrownBy(
            PlanFile.of("plan", plan.toToml())
                    .set("faults.0.action=isolate")
                    .set("store.commands.isolate='true'")
                ::plan)
        .hasMessageContaining("needs store.commands.heal");
  }

  @Test
  void aMemberThatThePlanKeepsDownIsNotWaitedFor() throws IOException {
    start(
        "ready = 'false'",
        "at='0s', action='kill', target='member-3'",
        "after='ready', at='0s', " + HOLD);
    until(() -> applied.size() == 2);
    assertThat(unwell).isEmpty();
  }

  @Test
  void loadDoesNotGoOnForEverForALeaderThatIsNeverFound() throws IOException {
    start("", "at='0s', " + HOLD);
    Files.createFile(dir.resolve("member-1"));
    step(1);
    assertThat(injector.needsLoad()).isTrue();
    now = 2100;
    step(1);
    assertThat(injector.needsLoad()).isFalse();
  }

  @Test
  void anActionOfTheUsersOwnLastsUntilReady() throws IOException {
    start(
        "reinit = 'true'\nundo-reinit = 'echo undone'\nready = 'test -e \"$LEDGERWATCH_RUN/well\"'",
        "at='0s', action='reinit', target='member-2', until='ready'");
    step(20);
    assertThat(supervisor.folder().log("member-2")).isEmptyFile();
    Files.createFile(dir.resolve("well"));
    until(() -> !injector.needsLoad());
    assertThat(supervisor.folder().log("member-2")).hasContent("undone");
  }

  @Test
  void aCommandThatHangsIsNamedAtItsTimeout() throws IOException {
    start(
        "reinit = 'sleep 600'",
        "at='0s', action='reinit', target='member-2', timeout='1s', until='ready'");
    until(() -> !injector.needsLoad());
    assertThat(said)
        .singleElement()
        .asString()
        .contains("store.commands.reinit did not end within 1 s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "heal = 'echo whole'",
        "undo-isolate = 'echo whole'",
        "undo-isolate = 'echo whole'\nheal = 'echo other'"
      })
  void theStandbysAreIsolatedByEitherPairOfCommands(String undo) throws IOException {
    leader = "member-2";
    start(
        "isolate = 'echo cut'\n" + undo,
        "at='0s', action='isolate', target='store-standby', for='5ms'");
    until(() -> applied.values().stream().anyMatch(fault -> fault.untilMillis() != null));
    assertThat(applied.values())
        .flatMap(AppliedFault::nodes)
        .containsExactly("member-1", "member-3");
    assertThat(supervisor.folder().log("member-3")).hasContent("cut\nwhole");
  }

  @Test
  void aFirstHostThatComesBackGoesOnWithTheListAndNoOtherHostBeginsIt() throws IOException {
    start(
        "mark = 'echo marked'",
        "after='ready', at='0s', action='mark', target='member-1'",
        "after='ready', at='0s', action='mark', target='member-2'");
    until(() -> !applied.isEmpty());
    injector.close();
    injector = injector(false);
    int asked = questions.get();
    injector.joinAt(now, now);
    step(10);
    assertThat(questions).hasValue(asked);
    injector.close();
    injector = injector(true);
    injector.joinAt(now, now);
    until(() -> !injector.needsLoad());
    assertThat(supervisor.folder().log("member-1")).hasContent("marked");
    assertThat(supervisor.folder().log("member-2")).hasContent("marked");
  }

  @Test
  void aFirstHostThatIsReplacedEndsTheFaultInForceOnTimeAndGoesOn() throws IOException {
    start(
        "mark = 'echo marked'",
        "after='ready', at='1s', action='kill', target='member-3', for='10s'",
        "after='ready', at='0s', action='mark', target='member-2'");
    Files.createFile(dir.resolve("member-3"));
    book.note(
        FaultRecords.of(
            List.of(
                FaultRecord.begun(0, 1, "member-3", 5000, 0)
                    .with(FaultRecord.Undo.OWED)
                    .seen(""))));

    injector.joinAt(5500, 9500);
    now = 14_900;
    step(10);
    assertThat(dir.resolve("member-3")).exists();
    now = 15_000;
    until(() -> !injector.needsLoad());

    assertThat(dir.resolve("member-3")).doesNotExist();
    assertThat(supervisor.folder().log("member-2")).hasContent("marked");
  }

  @Test
  void aFaultOfAllMembersWaitsForAFailoverThatNeedsThem() throws IOException {
    start(
        "failover = 'touch \"$LEDGERWATCH_RUN/ordered\"'",
        "at='0s', action='failover'",
        "at='1s', action='kill', target='member', for='1s'");
    await()
        .pollInSameThread()
        .until(
            () -> {
              injector.advance(0, "", true);
              return Files.exists(dir.resolve("ordered"));
            });
    now = 5000;
    injector.advance(now, "", true);
    Set<String> during = injector.down();
    leader = "member-2";
    assertThat(during).isEmpty();
    until(() -> applied.size() == 2);
    step(3);
    assertThat(injector.down()).hasSize(3);
    assertThat(said).isEmpty();
  }
}
