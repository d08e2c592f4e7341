package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.Clocks;
import io.ledgerwatch.cli.process.Disks;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.SlowDisk;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.cli.store.HostedControl;
import io.ledgerwatch.report.AppliedFault;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each action does to a real process and its files. The member here is a shell script. */
class ActionsTest {
  private static final String IDLE = "while :; do sleep 1; done";

  @TempDir Path dir;
  private final List<AppliedFault> reported = new ArrayList<>();
  private final List<String> said = new ArrayList<>();
  private RunFolder folder;
  private Supervisor supervisor;
  private Injector injector;
  private FaultRecordBook book;
  private NodeProcess member;
  private Path data;

  private void start(String fault, String script) throws IOException {
    String toml = "store.kind = 'etcd'\nfaults = [{target='member', at='9s', for='1s', %s}]";
    Plan plan = PlanFile.of("plan", toml.formatted(fault)).plan();
    Topology topology =
        Topology.of(plan)
            .with(Servers.of(plan.store().settingsAt(Collections.nCopies(1, "host:1"))));
    folder = new RunFolder(dir);
    supervisor = new Supervisor(folder);
    data = folder.data("member-1");
    NodeProcess.Program program =
        NodeProcess.Program.always(List.of("sh", "-c", script, "member", data.toString()));
    member =
        new Equipment(plan, topology)
            .fit(folder, topology.target("member").get(0), "", data, program);
    supervisor.start(List.of(member));
    Injector.Listener listener =
        new Injector.Listener(reported::add, said::add, said::add, reason -> {}, (node, at) -> {});
    book = new FaultRecordBook(folder, plan);
    injector =
        new Injector(
            plan, topology, supervisor, new HostedControl(null, null, null), true, book, listener);
  }

  private void advance(long millis) {
    injector.advance(millis, "", true);
    injector.settle();
  }

  private static void needs(Optional<String> lack) {
    if (System.getenv("CI") == null) {
      assumeTrue(lack.isEmpty(), () -> "needs " + lack.orElse(""));
    }
  }

  /** The numbers that the member has printed. */
  private List<Long> printed() {
    return Shell.lastLines(folder.log("member-1"), 1000).stream().map(Long::valueOf).toList();
  }

  @AfterEach
  void stop() throws IOException {
    if (supervisor != null) {
      injector.close();
      book.close();
      supervisor.close();
    }
  }

  @Test
  void aLossOfPowerDropsWhatWasNotSyncedAndLeavesNoMount() throws IOException {
    needs(Disks.lack());
    start("action='power-loss'", IDLE);
    Path log = data.resolve("log");
    Files.writeString(log, "synced", StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    Files.writeString(log, " and not", StandardOpenOption.APPEND);
    advance(9000);
    assertThat(member.alive()).isFalse();
    assertThat(log).hasContent("synced");
    advance(10_000);
    assertThat(member.alive()).isTrue();
    assertThat(said).isEmpty();

    supervisor.close();
    assertThat(log).hasContent("synced");
    assertThat(Files.readString(Path.of("/proc/mounts"))).doesNotContain(dir.toString());
    assertThat(folder.disks()).isEmptyDirectory();
    assertThat(Shell.failure("! losetup -a | grep -F \"$1\"", List.of(dir.toString()))).isEmpty();
  }

  @Test
  void powerIsLostThoughAnotherProgramHasACopyOfTheMount() throws IOException {
    needs(Disks.lack());
    start("action='power-loss'", IDLE);
    Process service =
        new ProcessBuilder("unshare", "--mount", "sh", "-c", "echo; exec cat").start();
    try {
      assertThat(service.getInputStream().read()).isEqualTo('\n');
      advance(9000);
      assertThat(said).isEmpty();
    } finally {
      service.destroy();
    }
  }

  @Test
  void aRestoreGoesBackFiveSeconds() throws IOException {
    start("action='restore'", IDLE);
    advance(3999);
    Files.writeString(data.resolve("state"), "then");
    advance(4000);
    Files.writeString(data.resolve("state"), "now");
    Files.writeString(data.resolve("newer"), "now");
    advance(9000);
    advance(10_000);
    assertThat(data.toFile().list()).containsExactly("state");
    assertThat(data.resolve("state")).hasContent("then");
    assertThat(member.alive()).isTrue();
    assertThat(folder.backups()).isEmptyDirectory();
  }

  @Test
  void corruptionFlipsOneBitOfTheDataAndNoneOfThePaddingOrOfALinkedFile() throws IOException {
    start("action='corrupt'", IDLE);
    byte[] before = new byte[1 << 20];
    Arrays.fill(before, 0, 100, (byte) 7);
    Files.write(data.resolve("wal"), before);
    Path outside = Files.writeString(dir.resolve("outside"), "x".repeat(1 << 20));
    Files.createSymbolicLink(data.resolve("link"), outside);
    advance(9000);
    byte[] after = Files.readAllBytes(data.resolve("wal"));
    assertThat(new BigInteger(1, before).xor(new BigInteger(1, after)).bitCount()).isOne();
    int offset = Arrays.mismatch(before, after);
    assertThat(offset).isLessThan(100);
    assertThat(reported.get(0).detail()).endsWith("of byte " + offset + " in wal");
  }

  @Test
  void aMemberThatRefusesACutFileIsEmptiedAndIsNoCrash() throws IOException {
    start(
        "action='corrupt', damage='truncate', file='*.wal'",
        "[ ! -e \"$1/a.wal\" ] || grep -q end \"$1/a.wal\" || exit 1; touch \"$1/up\"; " + IDLE);
    await().until(() -> Files.exists(data.resolve("up")));
    Files.writeString(data.resolve("a.wal"), "records, and their end");
    Files.writeString(data.resolve("other"), "x".repeat(10_000));
    advance(9000);
    assertThat(data.resolve("other")).hasSize(10_000);
    advance(10_000);
    await().until(member::refusedDamage);
    assertThat(member.crash()).isEmpty();
    advance(10_100);
    assertThat(data.resolve("a.wal")).doesNotExist();
    assertThat(member.alive()).isTrue();
    assertThat(said).singleElement().asString().contains("member-1 refused its damaged files");
  }

  @ParameterizedTest
  @CsvSource({"panic: assertion failed, false", "panic: crc mismatch, true"})
  void aMemberThatHasWorkedOnItsDamagedFilesIsExcusedOnlyIfItBlamesThem(
      String words, boolean excused) throws IOException {
    start(
        "action='corrupt'",
        "until [ -e \"$1.crash\" ]; do sleep 0.05; done; cat \"$1.crash\"; exit 2");
    Files.writeString(data.resolve("wal"), "records");
    advance(9000);
    advance(10_000);
    for (long now = 10_000; member.isOnProbation(); now += 1000) {
      advance(now);
    }
    Files.writeString(dir.resolve("words"), words + "\n");
    Files.move(dir.resolve("words"), Path.of(data + ".crash"));
    await().until(() -> !member.alive());
    assertThat(member.refusedDamage()).isEqualTo(excused);
    assertThat(member.crash().isEmpty()).isEqualTo(excused);
    member.wipe();
    assertThat(member.crash()).as("while it is being replaced").isEmpty();
  }

  @Test
  void aSlowDiskHoldsUpEachSyncUntilItEnds() throws IOException {
    needs(SlowDisk.lack());
    start(
        "action='slow', what='disk', delay='1s'",
        "while sleep 0.05; do t=$(date +%s%3N); sync \"$1\"; echo $(($(date +%s%3N) - t)); done");
    advance(9000);
    await().until(() -> printed().stream().filter(millis -> millis >= 1000).count() >= 2);
    advance(10_000);
    assertThat(Path.of("/proc", member.pid() + "", "status")).content().contains("TracerPid:\t0\n");
    assertThat(member.alive()).isTrue();
    assertThat(said).isEmpty();
  }

  @Test
  void aClockJumpsForItsNodeAloneAndComesBack() throws IOException {
    needs(Clocks.lack(Path.of("/bin/sh")));
    start("action='clock', by='-24h'", "while sleep 0.05; do date +%s; done");
    long now = Instant.now().getEpochSecond();
    await().until(() -> !printed().isEmpty());
    advance(9000);
    await().until(() -> printed().stream().anyMatch(time -> Math.abs(time + 86_400 - now) < 600));
    advance(10_000);
    await().until(this::printed, times -> times.get(times.size() - 1) >= now);
    assertThat(said).isEmpty();
    supervisor.close();
    assertThat(Path.of("/dev/shm/faketime_shm_" + member.pid())).doesNotExist();
  }

  @Test
  void aKillReachesEveryProcessOfAMember() throws IOException {
    start("action='kill'", "setsid sleep 600 & echo $!; wait");
    await().until(() -> !printed().isEmpty());
    ProcessHandle child = ProcessHandle.of(printed().get(0)).orElseThrow();
    advance(9000);
    member.awaitDeath();
    assertThat(child.info().command()).isEmpty();
  }
}
