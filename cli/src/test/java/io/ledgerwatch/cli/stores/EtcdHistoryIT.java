package io.ledgerwatch.cli.stores;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.cli.process.Disks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** etcd loses or misnumbers its past, and each finding is held against etcdctl. */
class EtcdHistoryIT {
  /** In etcd's database, the number of the last Raft entry that it applied follows this key. */
  private static final Pattern APPLIED = Pattern.compile("(?s)consistent_index(\0{5}.{3})");

  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("etcd", "etcdctl");
  }

  @ParameterizedTest
  @ValueSource(strings = {"action='wipe',for='1s'", "action='restore',back='2s'"})
  void namesTheFirstTransferThatAllMembersLost(String fault) throws Exception {
    Gate gate = new Gate(dir);
    try (Run run = gate.run("etcd.toml", 4, fault)) {
      run.awaitLoad();
      try (EtcdWatch before = new EtcdWatch(dir, run.address(1))) {
        gate.open(run, () -> before.transfers().size());
        Loss.expectNamed(
            run,
            run.awaitOnlyViolation(),
            before.transfers(),
            EtcdWatch.transfersOn(dir, run.address(2)));
      }
    }
  }

  @Test
  void namesTheFirstTransferThatAPowerLossTookWithNoFsync() throws Exception {
    assumeTrue(
        System.getenv("CI") != null || Disks.lack().isEmpty(), "needs to mount a disk image");
    Gate gate = new Gate(dir);
    try (Run run =
        gate.run("etcd.toml", 5, "action='power-loss'", "store.settings.unsafe-no-fsync=true")) {
      run.awaitLoad();
      syncAtOneMoment(run);
      try (EtcdWatch before = new EtcdWatch(dir, run.address(1))) {
        gate.open(run, () -> before.transfers().size());
        Loss.expectNamed(
            run,
            run.awaitOnlyViolation(),
            before.transfers(),
            EtcdWatch.transfersOn(dir, run.address(2)));
      }
    }
  }

  @Test
  void blamesTheMemberWhoseRevisionsSlipThoughItAnswersTheClients() throws Exception {
    assertThat(blameFirstMemberAfter(this::addARevision)).isEqualTo("renumbered");
  }

  /**
   * It skips a heartbeat too, and so refuses every later one. If the clients reach it before the
   * audit has named the skip, it accepts a heartbeat on top of an old one, which is lost history.
   */
  @Test
  void blamesTheMemberThatSkipsRaftEntries() throws Exception {
    assertThat(
            blameFirstMemberAfter(
                database -> setApplied(database, database, applied(database) + 60)))
        .isIn("missing-commit", "lost-history");
  }

  /**
   * As the kernel would in time. A member that has never reached its disk does not serve again, and
   * nor does one whose disk has commits that most members' disks lack.
   */
  private void syncAtOneMoment(Run run) throws Exception {
    List<JsonNode> members = List.of(run.member(1), run.member(2), run.member(3));
    String pids = members.stream().map(one -> one.get("pid").asString()).collect(joining(" "));
    String script = "kill -STOP $0 && sync -f \"$@\"; synced=$?; kill -CONT $0; exit $synced";
    Stream<String> folders = members.stream().map(one -> one.get("data_dir").asString());
    Program.start(
            dir, Stream.concat(Stream.of("sh", "-c", script, pids), folders).toArray(String[]::new))
        .expect(0);
  }

  /** Edits the first member's database, has it answer the clients, and gives the finding's kind. */
  private String blameFirstMemberAfter(ThrowingConsumer<Path> edit) throws Exception {
    try (Run run = Run.light(dir, "etcd.toml", "--keep-store")) {
      run.awaitLoad();
      run.stop(1); // A kill could leave pages of an unfinished commit, with a later entry's number.
      edit.accept(Path.of(run.member(1).get("data_dir").asString(), "data/member/snap/db"));
      try (Program edited = run.restart(1)) {
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .untilAsserted(
                () ->
                    Program.start(
                            dir, "etcdctl", "--endpoints=" + run.address(1), "endpoint", "health")
                        .expect(0));
        run.kill(2); // The clients had moved here, and now move back.
        try (Program sound = run.restart(2)) {
          JsonNode violation = run.awaitOnlyViolation();
          NavigableMap<Long, String> right = EtcdWatch.transfersOn(dir, run.address(3));
          NavigableMap<Long, String> differing = new TreeMap<>(right);
          differing.entrySet().removeAll(EtcdWatch.transfersOn(dir, run.address(1)).entrySet());
          long first = differing.firstKey();
          String kind = violation.get("kind").asString();
          // The first commit that was skipped may be a heartbeat, just before that transfer.
          long earliest = kind.equals("missing-commit") ? right.lowerKey(first) + 1 : first;
          assertThat(Run.texts(violation.get("copies"))).containsExactly("primary");
          assertThat(Long.parseLong(violation.get("first_bad_commit").asString()))
              .isBetween(earliest, first);
          assertThat(edited.alive() && sound.alive()).isTrue();
          return kind;
        }
      }
    }
  }

  /** Writes a foreign key into a copy of the database, which then still seems as far in the log. */
  private void addARevision(Path database) throws Exception {
    Program.start(
            dir,
            "etcdctl",
            "snapshot",
            "restore",
            database.toString(),
            "--skip-hash-check",
            "--data-dir=etcd")
        .expect(0);
    try (OwnEtcd alone = new OwnEtcd(dir, "http")) {
      alone.ask("put stray 1");
    }
    setApplied(dir.resolve("etcd/member/snap/db"), database, applied(database));
  }

  private static long applied(Path database) throws IOException {
    return APPLIED
        .matcher(Files.readString(database, ISO_8859_1))
        .results()
        .mapToLong(found -> ByteBuffer.wrap(found.group(1).getBytes(ISO_8859_1)).getLong())
        .max()
        .orElseThrow();
  }

  private static void setApplied(Path from, Path to, long entry) throws IOException {
    String index = new String(ByteBuffer.allocate(Long.BYTES).putLong(entry).array(), ISO_8859_1);
    String edited =
        APPLIED
            .matcher(Files.readString(from, ISO_8859_1))
            .replaceAll(Matcher.quoteReplacement("consistent_index" + index));
    Files.writeString(to, edited, ISO_8859_1);
  }
}
