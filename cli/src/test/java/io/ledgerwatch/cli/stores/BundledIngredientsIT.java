package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Ingredients;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs with the ingredients of MySQL, etcd and MongoDB. {@link IngredientsIT} has PostgreSQL's. */
class BundledIngredientsIT {
  @TempDir Path dir;

  @Test
  void everySpellingAndStatementOfMysqlWorksAndKeepsTheBooks() throws Exception {
    Program.assumeInstalled("mysql_migrate_keyring");
    expectAllWork("mysql", Set.of(Kind.SPELLING, Kind.STATEMENT));
  }

  @Test
  void transfersThatAKilledWorkerLeavesPreparedAreRolledBackAndSettled() throws Exception {
    Program.assumeInstalled("mysql_migrate_keyring");
    try (Run run = Run.openEnded(dir, "mysql.toml", "store.options.two_phase=true")) {
      run.awaitLoad();
      await().atMost(Duration.ofMinutes(2)).until(() -> holdAPrepare(run));
      try (Program unused = run.killAndRestart("worker-1", () -> signalReplicas(run, "CONT"))) {
        assertThat(run.finish().expectPass().at("/transfers/were_unknown").asLong()).isPositive();
      }
    }
  }

  @Test
  void everySpellingOfEtcdWorksAndKeepsTheBooks() throws Exception {
    Program.assumeInstalled("etcd");
    expectAllWork("etcd", Set.of(Kind.SPELLING));
  }

  @Test
  void everySpellingOfMongodbWorksUnderEveryShapeAndKeepsTheBooks() throws Exception {
    Program.assumeInstalled("mongod");
    expectAllWork("mongodb", Set.of(Kind.SPELLING, Kind.SHAPE, Kind.STATEMENT));
  }

  @Test
  void holdsCommitBesideASpellingOnMongodbAndACompanionIsOneTransaction() throws Exception {
    Program.assumeInstalled("mongod");
    try (Run run =
        Run.openEnded(
            dir,
            "mongodb.toml",
            "ingredients.use=['increment', 'holds', 'orders']",
            "bank.accounts=100",
            "load.skew=0",
            "pass.min_load=0")) {
      run.awaitLoad();

      assertThat(
              run.finishOnceAllHaveWorked(800, any -> true)
                  .expectPass()
                  .at("/coverage/ingredients"))
          .allMatch(one -> one.get("worked").asLong() > 0);
    }
  }

  @Test
  void aLegThatMatchesNoDocumentIsCommittedAndFound() throws Exception {
    Program.assumeInstalled("mongod");
    String careless =
        """
        ingredients={use=['careless'], define.careless={kind='spelling', sql=['{update: "{rows}", \
        updates: [{q: {_id: "{id}", $expr: {$lt: [{change}, 0]}}, u: {$inc: {value: {change}}}}]}']}}""";
    try (Run run = Run.openEnded(dir, "mongodb.toml", careless)) {
      assertThat(run.expectViolation().get("kind").asString()).isEqualTo("missing-leg");
    }
  }

  /**
   * While its replicas stand still, the source finishes no write. They go on again unless that has
   * caught a transfer as it prepares.
   */
  private boolean holdAPrepare(Run run) throws Exception {
    long before = run.report().at("/transfers/committed").asLong();
    // An earlier try has stopped the load, which must flow again first.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> run.report().at("/transfers/committed").asLong() > before + 100);
    signalReplicas(run, "STOP");
    String ask =
        "mysql --no-defaults -h 127.0.0.1 -P \"${0#*:}\" -u admin -N -e \"DO SLEEP(1.5); SELECT info FROM information_schema.processlist WHERE time > 0\"";
    boolean held =
        Program.start(dir, "sh", "-c", ask, run.address(1)).expect(0).contains("XA PREPARE");
    if (!held) {
      signalReplicas(run, "CONT");
    }
    return held;
  }

  private String signalReplicas(Run run, String signal) throws Exception {
    // A member's own process is the script that runs the server.
    String pids =
        Stream.of(run.member(2), run.member(3))
            .flatMap(member -> ProcessHandle.of(member.get("pid").asLong()).stream())
            .flatMap(ProcessHandle::descendants)
            .filter(child -> child.info().command().orElse("").endsWith("mysqld"))
            .map(server -> Long.toString(server.pid()))
            .collect(Collectors.joining(" "));
    return Program.start(dir, "sh", "-c", "kill -s " + signal + " " + pids).expect(0);
  }

  private void expectAllWork(String store, Set<Kind> kinds) throws Exception {
    String use =
        Ingredients.NONE.known(store).values().stream()
            .filter(one -> kinds.contains(one.kind()) && one.requires().isEmpty())
            .map(IngredientDefinition::name)
            .collect(Collectors.joining("', '", "ingredients.use=['", "']"));
    try (Run run = Run.openEnded(dir, store + ".toml", use, "load.skew=0", "pass.min_load=0")) {
      run.awaitLoad();
      JsonNode report = run.finishOnceAllHaveWorked(300, any -> true).expectPass();

      assertThat(report.at("/coverage/ingredients"))
          .hasSizeGreaterThan(10)
          .allMatch(one -> one.get("worked").asLong() > 0);
    }
  }
}
