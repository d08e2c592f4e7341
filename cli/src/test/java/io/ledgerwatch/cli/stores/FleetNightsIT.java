package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.Program.PATIENCE;
import static io.ledgerwatch.cli.stores.Program.assumeInstalled;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.OpenEnded;
import io.ledgerwatch.cli.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nights of one plan, on one store. Each address of 127.0.0.0/8 stands for a host. */
class FleetNightsIT {
  @TempDir Path dir;

  private Program host(int number, String folder) throws Exception {
    return Program.start(dir, "run plan.toml --host 127.0.0." + number + " --out " + folder);
  }

  @Test
  void noFolderOfOneNightCountsInAnother() throws Exception {
    assumeInstalled("etcd", "etcdctl");
    try (Ports ports = new Ports();
        OwnEtcd etcd = new OwnEtcd(dir, "http")) {
      Files.writeString(
          dir.resolve("plan.toml"),
          """
          duration = "10m"
          bank = {accounts = 100, total = 10_000}
          load = {workers = 2, rate = 50}
          pass = {min_load = 0}
          store = {kind = "etcd", endpoints = ["%s"]}
          fleet = {hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"], base_port = %d}
          """
              .formatted(etcd.address(), ports.getAsInt()));
      try (Program first = host(1, "old1");
          Program third = host(3, "old3")) {
        try (Program crashing = host(2, "old2")) {
          Program.awaitLoad(dir.resolve("old2"));
          assertThat(crashing.process().isAlive()).isTrue();
        }
        await().atMost(PATIENCE).until(() -> Program.processesOf(dir.resolve("old2")).isEmpty());
        OpenEnded.finish(dir.resolve("old1"));
        assertThat(first.status()).as(first.output()).isZero();
        assertThat(third.status()).as(third.output()).isZero();
      }

      String rows = etcd.ask("get --prefix ledgerwatch/");
      String report = Files.readString(dir.resolve("old2/report.json"));
      assertRefused(host(2, "old2"), "has ended without this host");
      assertThat(dir.resolve("old2/report.json")).hasContent(report);
      assertThat(etcd.ask("get --prefix ledgerwatch/")).isEqualTo(rows);
      assertThat(Program.run(dir, "collect old1 old2 old3 --out old").status()).isZero();

      try (Program alone = host(2, "new2")) {
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("new2/state/wiring.json")));
        alone.process().destroy();
        assertThat(alone.status()).isEqualTo(3);
      }
      assertRefused(Program.start(dir, "collect new2 old1 old3 --out mixed"), "took no part");

      try (Program first = host(1, "new1");
          Program third = host(3, "new3")) {
        Program.awaitLoad(dir.resolve("new1"));
        assertRefused(host(2, "old2"), "has ended without this host");
        assertRefused(
            Program.start(
                dir, "run plan.toml --set store.prefix=other/ --host 127.0.0.2 --out odd"),
            "another plan");
        assertThat(etcd.ask("get --prefix other/")).isEmpty();
        OpenEnded.finish(dir.resolve("new1"));
        assertThat(first.status()).as(first.output()).isZero();
        assertThat(third.status()).as(third.output()).isZero();
      }
    }
    assertRefused(Program.start(dir, "collect new1 old2 new3 --out mixed"), "different runs");
    assertRefused(Program.start(dir, "history new1 old2"), "different runs");
  }

  private static void assertRefused(Program program, String why) throws Exception {
    try (program) {
      assertThat(program.status()).as(program.output()).isEqualTo(2);
      assertThat(program.errors()).contains(why);
    }
  }
}
