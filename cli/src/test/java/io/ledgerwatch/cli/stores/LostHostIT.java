package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.OpenEnded;
import io.ledgerwatch.cli.Program;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What the other hosts make of one that is gone for good. */
@EnabledOnOs(OS.LINUX)
class LostHostIT {
  @TempDir Path dir;

  private Program host(int number) throws Exception {
    return Program.start(dir, "run plan.toml --host 127.0.0." + number + " --out h" + number);
  }

  @Test
  void itOwesTheUndoOfItsCommandAndNothingForItsOwnProcesses() throws Exception {
    io.ledgerwatch.cli.stores.Program.assumeInstalled("etcd", "etcdctl");
    try (Ports ports = new Ports();
        OwnEtcd etcd = new OwnEtcd(dir, "http")) {
      assertThat(etcd.ask("get nothing")).isEmpty();
      Files.writeString(
          dir.resolve("plan.toml"),
          """
          duration = "10m"
          bank = {accounts = 1000, total = 100_000}
          load = {workers = 8, rate = 300}
          pass = {min_load = 0}
          fleet = {hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"], base_port = %d}
          store = {kind = "etcd", endpoints = ["%s"], commands = {hold = "true", undo-hold = "true"}}
          faults = [{at = "0s", action = "hold", target = "log"},
                    {at = "0s", action = "slow", target = "log", delay = "1ms"}]
          """
              .formatted(ports.getAsInt(), etcd.address()));
      try (Program first = host(1);
          Program third = host(3)) {
        try (Program lost = host(2)) {
          await()
              .atMost(Program.PATIENCE)
              .ignoreException(IOException.class)
              .until(() -> hits("h1") == 6);
          lost.process().destroyForcibly();
          await().atMost(Program.PATIENCE).until(() -> lost.errors().contains("Ended the faults"));
        }
        OpenEnded.finish(dir.resolve("h1"));
        assertThat(first.status()).as(first.output()).isEqualTo(3);
        assertThat(third.status()).as(third.output()).isEqualTo(3);
      }
    }
    assertOwed("h3");

    // Their reports are lost, and the lost host's own folder shows that it did undo it.
    Files.writeString(dir.resolve("h1/report.json"), "{");
    Files.writeString(dir.resolve("h3/report.json"), "{");
    assertThat(Program.run(dir, "collect h1 h3 --out two").status()).isEqualTo(3);
    assertOwed("two");
    Program all = Program.run(dir, "collect h1 h2 h3 --out all");
    assertThat(all.status()).as(all.output()).isZero();
    assertThat(hits("all")).isEqualTo(6);
  }

  @Test
  void aFirstHostThatIsReplacedEndsTheFaultThatKeepsTheStoreDown() throws Exception {
    io.ledgerwatch.cli.stores.Program.assumeInstalled("etcd", "etcdctl");
    try (Ports ports = new Ports();
        OwnEtcd etcd = new OwnEtcd(dir, "http")) {
      assertThat(etcd.ask("get nothing")).isEmpty();
      // Only the new host's undo works, as if the reaper had died with the old one.
      Files.writeString(
          dir.resolve("plan.toml"),
          """
          duration = "10m"
          bank = {accounts = 100, total = 10_000}
          load = {workers = 4, rate = 50}
          pass = {max_pause = "10m"}
          fleet = {hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"], base_port = %d}
          faults = [{at = "0s", action = "hold", target = "member-1", for = "40s"}]
          [store]
          kind = "etcd"
          endpoints = ["%s"]
          commands.hold = "touch '%3$s/held'; kill -STOP %4$d"
          commands.undo-hold = "test -e '%3$s/next' && kill -CONT %4$d && rm -f '%3$s/held'"
          commands.ready = "test ! -e '%3$s/held'"
          """
              .formatted(ports.getAsInt(), etcd.address(), dir, etcd.pid()));
      try (Program second = host(2);
          Program third = host(3)) {
        try (Program lost = host(1)) {
          await()
              .atMost(Program.PATIENCE)
              .ignoreException(IOException.class)
              .until(() -> hits("h2") == 1);
          lost.process().destroyForcibly();
          await().atMost(Program.PATIENCE).until(() -> lost.errors().contains("was not ended"));
        }
        FileUtils.copyDirectory(
            dir.resolve("h2/state").toFile(),
            dir.resolve("told/state").toFile(),
            file -> file.getName().matches("plan.toml|deeds.*"));
        try (Program next = Program.start(dir, "run plan.toml --host 127.0.0.1 --out next")) {
          await()
              .atMost(Program.PATIENCE)
              .until(() -> Files.notExists(dir.resolve("held")) || !next.process().isAlive());
          assertThat(dir.resolve("held")).as(next.output() + next.errors()).doesNotExist();
          for (Program host : List.of(second, third, next)) {
            host.process().destroyForcibly().waitFor();
          }
        }
      }

      // A folder that has heard only of the fault's start. Clean refuses while any node is left.
      Program clean =
          await()
              .atMost(Program.PATIENCE)
              .pollInSameThread()
              .until(
                  () -> Program.run(dir, "clean plan.toml --force --out told"),
                  done -> done.process().exitValue() != 2);
      assertThat(clean.status()).as(clean.output()).isEqualTo(3);
      assertThat(clean.output()).contains("may still be in force on member-1");
    }
  }

  @Test
  void aHostThatGaveUpOnAnUnreadyClusterAsksAgainAtItsNextStart() throws Exception {
    io.ledgerwatch.cli.stores.Program.assumeInstalled("etcd", "etcdctl");
    try (Ports ports = new Ports();
        OwnEtcd etcd = new OwnEtcd(dir, "http")) {
      assertThat(etcd.ask("get nothing")).isEmpty();
      Files.writeString(
          dir.resolve("plan.toml"),
          """
          duration = "2s"
          bank = {accounts = 100, total = 10_000}
          load = {workers = 4, rate = 50}
          pass = {min_load = 0}
          fleet = {hosts = ["127.0.0.1"], base_port = %d}
          store = {kind = "etcd", endpoints = ["%s"], commands = {ready = "test -e '%s' || exit 127"}}
          """
              .formatted(ports.getAsInt(), etcd.address(), dir.resolve("well")));

      for (int status : List.of(3, 3, 0)) {
        if (status == 0) {
          Files.createFile(dir.resolve("well"));
        }
        try (Program start = host(1)) {
          assertThat(start.status()).as(start.output()).isEqualTo(status);
        }
      }
    }
  }

  private long hits(String folder) throws IOException {
    return Report.read(dir.resolve(folder)).faults().stream()
        .map(AppliedFault::nodes)
        .mapToLong(nodes -> nodes.size())
        .sum();
  }

  private void assertOwed(String folder) throws IOException {
    assertThat(Report.read(dir.resolve(folder)).reasons())
        .singleElement()
        .asString()
        .containsPattern("faults\\[0]\\) may still be in force on log-\\d\\. ");
  }
}
