package io.ledgerwatch.cli.stores;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    try (Run run =
        Run.light(
            dir, "etcd.toml", "--keep-store", "faults=[{at='4s',target='member'," + fault + "}]")) {
      run.awaitLoad();
      try (EtcdWatch before = new EtcdWatch(dir, run.address(1))) {
        Loss.expectNamed(
            run.awaitOnlyViolation(),
            before.transfers(),
            EtcdWatch.transfersOn(dir, run.address(2)));
      }
    }
  }

  @Test
  void blamesTheMemberWhoseRevisionsSlipThoughItAnswersTheClients() throws Exception {
    try (Run run = Run.light(dir, "etcd.toml", "--keep-store")) {
      run.awaitLoad();
      run.kill(1);
      addARevision(Path.of(run.member(1).get("data_dir").asString(), "data/member/snap/db"));
      try (Program slipped = run.restart(1)) {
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
          Map<Long, String> wrong = EtcdWatch.transfersOn(dir, run.address(1));
          right.entrySet().removeAll(wrong.entrySet());
          assertThat(wrong.get(right.firstKey() + 1)).isEqualTo(right.firstEntry().getValue());
          assertThat(violation.get("kind").asString()).isEqualTo("renumbered");
          assertThat(Run.texts(violation.get("copies"))).containsExactly("primary");
          assertThat(violation.get("first_bad_commit").asString())
              .isEqualTo(right.firstKey().toString());
          assertThat(slipped.alive() && sound.alive()).isTrue();
        }
      }
    }
  }

  /** Writes a foreign key into a copy of the database, which then still seems as far in the log. */
  private void addARevision(Path database) throws Exception {
    long applied =
        APPLIED
            .matcher(Files.readString(database, ISO_8859_1))
            .results()
            .mapToLong(found -> ByteBuffer.wrap(found.group(1).getBytes(ISO_8859_1)).getLong())
            .max()
            .orElseThrow();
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
    String index = new String(ByteBuffer.allocate(Long.BYTES).putLong(applied).array(), ISO_8859_1);
    String edited =
        APPLIED
            .matcher(Files.readString(dir.resolve("etcd/member/snap/db"), ISO_8859_1))
            .replaceAll(Matcher.quoteReplacement("consistent_index" + index));
    Files.writeString(database, edited, ISO_8859_1);
  }
}
