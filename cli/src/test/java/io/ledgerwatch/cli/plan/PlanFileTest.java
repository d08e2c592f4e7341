package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.store.Adapters;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanFileTest {
  @TempDir Path dir;

  private static PlanFile text(String toml) {
    return PlanFile.of("p.toml", toml);
  }

  @Test
  void anEmptyPlanHasTheDocumentedDefaults() {
    Plan plan = text("").plan();
    assertThat(plan.duration()).hasSeconds(60);
    assertThat(plan.bank().accounts()).isEqualTo(2_000_000);
    assertThat(plan.bank().total()).isEqualTo(200_000_000);
    assertThat(plan.load()).isEqualTo(new Plan.Load(400, 60_000));
    assertThat(plan.harness()).isEqualTo(new Plan.Harness(2, 1, 3, false, Duration.ZERO));
    assertThat(plan.pass()).isEqualTo(new Plan.Pass(0.8, 0, Duration.ofSeconds(60)));
    assertThat(plan.store().shards()).isEqualTo(2);
    assertThat(plan.fleet()).isNull();
    assertThat(text(PlanFile.template()).plan()).isEqualTo(plan);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          seed = 1;[bank];acounts = 5   | p.toml:3: bank.acounts: unknown key; did you mean "accounts"?
          [lod];rate = 5                | p.toml:1: lod: unknown key; did you mean "load"?
          [bank];;accounts = 1          | p.toml:3: bank.accounts: expected a whole number from 2 to
          bank.accounts = 2.5           | p.toml:1: bank.accounts: expected a whole number
          bank.total = 99999999999999999999 | p.toml:1: bank.total: expected a whole number
          load.rate = "fast"            | p.toml:1: load.rate: expected a number, or "max"
          load.rate = 0                 | p.toml:1: load.rate: expected a whole number from 1
          load.skew = nan               | p.toml:1: load.skew: expected a number from 0
          duration = 60                 | p.toml:1: duration: expected a time such as
          duration = "5 minutes"        | p.toml:1: duration: expected a time such as
          duration = "99999999999999999999h" | p.toml:1: duration: expected a time from 1s to 30d
          duration = 60s # a minute     | p.toml:1: not valid TOML; add quotes: duration = "60s"
          duration = "10s";[[faults]];at = "10m";action = "kill";target = "log" | p.toml:3: faults[0].at: would never come
          duration = "10s";harness.audit_delay = "1m";[[faults]];at = "50s";action = "kill";target = "log" | p.toml:4: faults[0].at: would never come
          [[faults]];at = "1s";action = "kill";target = "log";delay = "1s" | p.toml:5: faults[0].delay: means nothing to the action "kill"
          store = {kind = "etcd", endpoints = ["a:1", "a:1"]} | p.toml:1: store.endpoints: lists a member twice
          store = {kind = "etcd", endpoints = ["a:1"], settings = {a = 1}} | p.toml:1: store.settings: are for a throwaway cluster
          [[followers]];name = "primary";kind = "etcd";endpoints = ["a:1"] | p.toml:2: followers[0].name: another copy
          load.legs = 9                 | p.toml:1: load.legs: expected a whole number from 2 to 8
          bank = {accounts = 11, currencies = 3};load.legs = 4 | p.toml:1: bank.accounts: expected at least load.legs times
          load = {fee = 1, legs = 3}    | p.toml:1: load.fee: is a third leg in one currency
          load.holds = 0.001            | p.toml:1: load.holds: expected 0, or a share
          load.shared_limits = true     | p.toml:1: load.shared_limits: needs load.holds
          store.history = false;load = {holds = 1, shared_limits = true} | p.toml:2: load.shared_limits: needs store.history
          load.repeat = 0.1             | p.toml:1: load.repeat: needs load.style = "custom"
          bank.overdraft = 5            | p.toml:1: bank.overdraft: needs load.style = "custom"
          load.fee_accounts = 2         | p.toml:1: load.fee_accounts: needs load.fee
          bank.accounts = 3;load = {fee = 1, fee_accounts = 4} | p.toml:2: load.fee_accounts: expected a whole number from 1 to 3
          [[checks]];name = "a"         | p.toml:1: checks[0].query: is missing
          [[checks]];name = "a";query = "q";[[checks]];name = "a";query = "r" | p.toml:5: checks[1].name: another check
          seed = 1;seed = = 2           | p.toml:2: not valid TOML
          load.workers = 2;harness.worker_nodes = 3 | p.toml:2: harness.worker_nodes: expected no more than
          [bugs];name = "bit-rot"       | p.toml:1: bugs: expected a list of tables, each written [[bugs]]
          [[bugs]];name = "bit-rot";[[bugs]];at = "1s" | p.toml:3: bugs[1].name: is missing
          [[bugs]];name = "lost_update" | p.toml:2: bugs[0].name: "lost_update" is not known; did you mean "lost-update"?
          [[bugs]];name = "lost-update";copy = "primary" | p.toml:3: bugs[0].copy: lost-update strikes every copy
          store.kind = "etcd";[[bugs]];name = "bit-rot" | p.toml:2: bugs: only the reference store
          [[faults]];at = "1s";action = "kill";target = "log-9" | p.toml:4: faults[0].target: "log-9" is not in this run
          [[faults]];at = "1s";action = "kill";target = "log";share = "4/3" | p.toml:5: faults[0].share: expected a fraction
          [fleet];hosts = [;"a",;"A",;] | p.toml:2: fleet.hosts: "A" is listed twice
          [fleet];hosts = ["a:7400"]    | p.toml:2: fleet.hosts: "a:7400" is not one host name
          [fleet];hosts = ["a"];tls_key = "k" | p.toml:1: fleet.tls_certificate: is missing
          store = {kind = "etcd", endpoints = ["a:1"]};faults = [{at = "1s", action = "kill", target = "store"}] | p.toml:2: faults[0].target: a fault on a cluster that you run needs store.commands.kill
          """)
  void anErrorGivesItsLineKeyAndCause(String lines, String message) {
    assertThatThrownBy(text(lines.replace(';', '\n'))::plan)
        .isInstanceOf(UsageException.class)
        .hasMessageStartingWith(message);
  }

  @Test
  void credentialsAreRefusedWithoutBeingRepeated() {
    for (String key :
        List.of(
            "endpoints = ['me:hunter2@a:1']",
            "options.password = 'hunter2'",
            "settings.wsrep_sst_auth = 'me:hunter2'",
            "settings.tlsClusterPassword = 'hunter2'",
            "settings.archive_command = 'PGPASSWORD=hunter2 ship'",
            "options.url = 'https://me:hunter2@a'",
            "commands.own = 'client --password=\"hunter2\"'",
            "[hooks]\non_violation = 'curl ftp://me:hunter2@a'")) {
      assertThatThrownBy(text("[store]\nkind = 'etcd'\n" + key)::plan)
          .hasMessageContaining("appear in the report")
          .hasMessageNotContaining("hunter2");
    }
  }

  @Test
  void aCommandMayTakeItsPasswordFromElsewhere() {
    String command =
        "PGPASSWORD=\"$(cat f)\" MYSQL_PWD= a --password=\"\" x://me:$PW@a http://a:1/b@c";
    assertThat(text("store.commands.own = '" + command + "'").plan().store().commands())
        .containsEntry("own", command);
  }

  @Test
  void overridesTakeTomlOrBareTextAndChangeTheDerivedCounts() {
    Plan plan =
        text("duration = '9s'")
            .set("duration=1m30s")
            .set("load.rate=500")
            .set("bugs.0.name=bit-rot")
            .set("bugs[0].at=\"2s\"")
            .plan();
    assertThat(plan.duration()).hasSeconds(90);
    assertThat(plan.harness().workerNodes()).isEqualTo(2);
    assertThat(plan.bugs())
        .containsExactly(
            new Plan.PlannedBug(
                AdapterLoader.hosted("reference")
                    .orElseThrow()
                    .switchNamed("bit-rot")
                    .orElseThrow(),
                Duration.ofSeconds(2),
                1,
                "replica-2",
                null,
                0));
    assertThatThrownBy(text("").set("load.rat=5")::plan)
        .hasMessageStartingWith("--set load.rat=5: load.rat: unknown key; did you mean \"rate\"?");
    assertThatThrownBy(() -> text("").set("rate")).hasMessageContaining("expected KEY=VALUE");
  }

  @Test
  void feesRepeatsAndChecksReadBackAndAStoreWithoutThemRefusesThem() {
    PlanFile file =
        text(
            """
    duration = "8h"
    bank.overdraft = 7
    load = {style = "custom", repeat = 0.01, fee = 2}
    checks = [{name = "a", query = "select '?'; -- b\\n"}]
    """);
    Plan plan = file.plan();

    assertThat(plan.bank().terms()).isEqualTo(new Terms(true, 0.01, 2, 4).withOverdraft(7));
    assertThat(plan.checks())
        .containsExactly(new CheckQuery("a", "select '?'; -- b\n", Duration.ofMinutes(48)));
    assertThat(text(plan.toToml()).plan()).isEqualTo(plan);
    assertThatThrownBy(() -> Adapters.validate(plan, true))
        .hasMessageContaining("style \"custom\"");
    assertThatThrownBy(
            () -> Adapters.validate(text("checks = [{name = 'a', query = 'b'}]").plan(), true))
        .hasMessageContaining("cannot run queries");
  }

  @Test
  void stylesSettingsFollowersAndHooksReadBack() {
    Plan plan =
        text("""
            bank.total = 4_611_686_018_427_387_904
            load.style = "relative"
            hooks.on_violation = 'notify "$1"'
            [store]
            kind = "postgresql"
            prefix = "bank/"
            [store.settings]
            fsync = false
            auto_explain.log_min_duration = 5
            [[followers]]
            name = "mirror"
            kind = "etcd"
            endpoints = ["mirror:2379"]
            """)
            .plan();
    assertThat(plan.bank().total()).isEqualTo(1L << 62);
    assertThat(plan.store().settings().style()).isEqualTo(Style.RELATIVE);
    assertThat(plan.store().settings().settings())
        .isEqualTo(Map.of("fsync", "false", "auto_explain.log_min_duration", "5"));
    StoreSettings mirror =
        new StoreSettings(
            List.of("mirror:2379"),
            "bank/",
            false,
            Map.of("login_from", "LEDGERWATCH_FOLLOWER_MIRROR"));
    assertThat(plan.followers()).containsExactly(new Follower("mirror", "etcd", mirror));
    assertThat(plan.hooks().onViolation()).isEqualTo("notify \"$1\"");
    assertThat(text(plan.toToml()).plan()).isEqualTo(plan);
  }

  @Test
  void caseAndQuotesMeanNothingWhereTheMeaningIsPlain() {
    assertThat(
            text("duration = '5S'\nload = {skew = '0.6', rate = '500'}\nstore = {kind = 'ETCD', history = 'False'}")
                .plan())
        .isEqualTo(
            text("duration = '5s'\nload = {skew = 0.6, rate = 500}\nstore = {kind = 'etcd', history = false}")
                .plan());
  }

  @Test
  void anEmptyFileIsNoPlan() throws IOException {
    Path file = Files.writeString(dir.resolve("plan.toml"), "\n# to do\n");
    assertThatThrownBy(() -> PlanFile.read(file)).hasMessageContaining("the plan is empty");
  }

  @Test
  void everyKeyOfAFaultReadsBack() {
    Plan plan =
        text("""
            store.commands.squeeze = "true"
            faults = [
              {at = "1s", action = "partition", target = "store-leader", direction = "inbound"},
              {at = "1s", action = "slow", target = "log", what = "disk", delay = "1500ms"},
              {at = "1s", action = "clock", target = "log", by = "-5m"},
              {at = "9s", action = "restore", target = "store"},
              {at = "1s", action = "corrupt", target = "log-1", damage = "truncate", file = "*.seg"},
              {at = "1s", action = "failover"},
              {at = "1s", action = "squeeze", target = "log"}]
            """)
            .plan();
    assertThat(plan.faults())
        .extracting(fault -> fault.effect().amount().toMillis())
        .containsExactly(0L, 1500L, -300_000L, 5000L, 0L, 0L, 0L);
    assertThat(text(plan.toToml()).plan()).isEqualTo(plan);
  }

  @Test
  void filesSavedOnWindowsReadTheSame() throws IOException {
    Files.writeString(dir.resolve("hosts.txt"), "\uFEFFa\r\n\r\n# spare\r\n b # rack 2\r\n");
    Path file = dir.resolve("plan.toml");
    Files.writeString(file, "\uFEFFseed = 7\r\n[fleet]\r\nhosts_file = \"hosts.txt\"\r\n");
    assertThat(PlanFile.read(file).plan())
        .isEqualTo(text("seed = 7\nfleet.hosts = ['a', 'b']").plan());

    Files.writeString(file, "seed = 7", StandardCharsets.UTF_16);
    assertThatThrownBy(() -> PlanFile.read(file)).hasMessageContaining("save it as UTF-8");
  }

  @Test
  void everyExampleIsValidAndItsEffectivePlanReadsBack() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../examples"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".toml")))
          .hasSizeGreaterThan(4)
          .allSatisfy(
              file -> {
                Plan plan = PlanFile.read(file).plan();
                assertThat(text(plan.toToml()).plan()).isEqualTo(plan);
              });
    }
  }
}
