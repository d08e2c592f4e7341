package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The pipelines of {@code examples/followers}: real downstream systems that Ledgerwatch only reads.
 */
class FollowersIT {
  private static final Path EXAMPLES = Program.ROOT.resolve("examples/followers");

  @TempDir Path dir;

  private final Ports ports = new Ports();
  private final Map<String, Program> runs = new HashMap<>();
  private Map<String, String> environment = Map.of();

  @AfterEach
  void stop() {
    runs.values().forEach(Program::close);
    ports.close();
  }

  @Test
  void anEtcdMirror() throws Exception {
    Program.assumeInstalled("etcd", "etcdctl");
    start("mirror", "mirror-restored", "mirror-edited");
    expectPass("mirror", "mirror");
    expectOneEntry("mirror-restored", "mirror");
    JsonNode edit = expectOneEntry("mirror-edited", "mirror");
    assertThat(edit.get("accounts").findValuesAsString("account")).containsExactly("7");
    assertThat(edit.path("first_bad_commit").isString())
        .as("no commit of the store is to blame")
        .isFalse();
  }

  @Test
  void anEtcdMirrorIsRefusedIfTheStoreLendsNoHistory() throws Exception {
    Program.assumeInstalled("etcd", "etcdctl");
    launch("mirror", "mirror", "--set", "store.history=false");
    assertThat(runs.get("mirror").expect(2))
        .contains("store.history: mirror must borrow a member's row history");
  }

  @Test
  void anEtcdMirrorWithNoDeclaredOrder() throws Exception {
    Program.assumeInstalled("etcd", "etcdctl");
    startOn("mirror", "mirror-any-order");
    JsonNode invented = expectOneEntry("mirror-any-order", "mirror");
    assertThat(invented.get("kind").asString()).isEqualTo("stray-write");
    assertThat(invented.at("/accounts/0/actual").asString()).isEqualTo("12345");
  }

  @Test
  void aPostgresSubscriber() throws Exception {
    Program.assumeInstalled("psql");
    start("subscriber", "subscriber-skip");
    expectPass("subscriber", "subscriber");
    JsonNode skip = expectOneEntry("subscriber-skip", "subscriber");
    long skipped = toldByServer("subscriber-skip");
    assertThat(skip.get("kind").asString()).isEqualTo("missing-commit");
    assertThat(skip.get("first_bad_commit").asString()).isEqualTo(Long.toString(skipped));
  }

  @Test
  void aPostgresSubscriberThatIsEmptiedAndCopiesItsTablesAgain() throws Exception {
    Program.assumeInstalled("psql");
    startOn("subscriber", "subscriber-reloaded");
    expectPass("subscriber-reloaded", "subscriber");
  }

  @Test
  void tablesFedByDebezium() throws Exception {
    build("debezium");
    start("debezium", "debezium-wrong-offset");
    expectPass("debezium", "warehouse");
    JsonNode gap = expectOneEntry("debezium-wrong-offset", "warehouse");
    // The sink may have been killed between two rows of a commit, which is then the first bad one.
    assertThat(gap.get("kind").asString()).isIn("missing-commit", "undone-commit");
    assertThat(Long.parseLong(gap.get("first_bad_commit").asString()))
        .isLessThan(toldByServer("debezium-wrong-offset"));
  }

  /** The runs are in one test, because each builds the example's folder. */
  @Test
  void debeziumsTopicsOnARealBroker() throws Exception {
    Program.assumeInstalled("mysql_config_editor");
    build("kafka");
    start("kafka", "kafka-mysql");
    runs.get("kafka").expect(0);
    assertThat(report("kafka").get("faults")).hasSize(3);
    assertThat(report("kafka").get("verified_through").propertyNames()).contains("topic");

    environment =
        Map.of(
            "CONNECTOR",
            "provide.transaction.metadata=false",
            "LEDGERWATCH_STORE_USER",
            "postgres",
            "LEDGERWATCH_STORE_PASSWORD",
            "only-for-the-store");
    startOn("kafka", "kafka-dropped");
    environment =
        Map.of("CONNECTOR", "skipped.operations=u\ntable.exclude.list=ledgerwatch.receipt");
    startOn("kafka", "kafka-new-slot");
    assertThat(runs.get("kafka-new-slot").expect(2))
        .contains("skipped.operations", "add ledgerwatch.receipt to");
    assertThat(runs.get("kafka-dropped").expect(2))
        .contains("set provide.transaction.metadata=true");

    JsonNode torn = expectOneEntry("kafka-mysql", "topic");
    assertThat(torn.get("kind").asString()).isEqualTo("missing-leg");
    assertThat(dir.resolve("kafka-mysql/logs/member-1.log"))
        .content()
        .contains("gtid=" + torn.get("commit_label").asString() + ",")
        .contains(
            "after=Struct{id=%s,balance=%s}"
                .formatted(torn.at("/accounts/0/account"), torn.at("/accounts/0/expected")));
  }

  private void build(String example) throws Exception {
    Program.assumeInstalled("psql", "mvn");
    Program.start(
            dir,
            "mvn",
            "-B",
            "-q",
            "-f",
            EXAMPLES.resolve(example).resolve("pom.xml").toString(),
            "compile")
        .expect(0);
  }

  private void start(String... plans) throws IOException {
    startOn(plans[0], plans);
  }

  private void startOn(String pipeline, String... plans) throws IOException {
    for (String plan : plans) {
      launch(pipeline, plan);
    }
  }

  private void launch(String pipeline, String plan, String... options) throws IOException {
    String four =
        IntStream.generate(ports)
            .limit(4)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(" "));
    List<String> command =
        new ArrayList<>(
            List.of(
                EXAMPLES.resolve(pipeline + ".sh").toString(),
                EXAMPLES.resolve(plan + ".toml").toString(),
                "--out",
                dir.resolve(plan).toString()));
    command.addAll(List.of(options));
    Map<String, String> variables = new HashMap<>(environment);
    variables.put("PORTS", four);
    runs.put(plan, new Program(dir, variables, command));
  }

  private void expectPass(String plan, String follower) throws Exception {
    runs.get(plan).expect(0);
    assertThat(report(plan).get("faults")).hasSize(1);
    assertThat(report(plan).get("verified_through").propertyNames()).contains(follower);
  }

  private JsonNode expectOneEntry(String plan, String follower) throws Exception {
    String output = runs.get(plan).expect(1);
    assertThat(report(plan).get("violations")).as(output).hasSize(1);
    JsonNode violation = report(plan).at("/violations/0");
    assertThat(Run.texts(violation.get("copies"))).containsExactly(follower);
    Path evidence = dir.resolve(plan).resolve(violation.get("evidence").asString());
    Program.ledgerwatch(dir, Map.of(), "replay", evidence.toString()).expect(1);
    return violation;
  }

  /** The LSN that a plan's fault printed, which it had from the server. */
  private long toldByServer(String plan) throws IOException {
    String said = Files.readString(dir.resolve(plan).resolve("logs/member-1.log"));
    Matcher lsn = Pattern.compile("(\\p{XDigit}+)/(\\p{XDigit}{6,})").matcher(said);
    assertThat(lsn.find()).as(said).isTrue();
    return Long.parseLong(lsn.group(1), 16) << 32 | Long.parseLong(lsn.group(2), 16);
  }

  private JsonNode report(String plan) {
    return Json.MAPPER.readTree(dir.resolve(plan).resolve("report.json"));
  }
}
