package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckIT {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "store = { kind = 'remote', endpoints = ['.'], options = %s }",
        "store = { kind = 'remote', options = %s }",
        "store = { kind = 'etcd', endpoints = ['127.0.0.1:1'] }\n"
            + "followers = [{ name = 'cache', kind = 'remote', endpoints = ['.'], options = %s }]"
      })
  void checkStartsNoAdapter(String plan, @TempDir Path dir) throws Exception {
    Path started = dir.resolve("started");
    Files.writeString(
        dir.resolve("plan.toml"), plan.formatted("{ command = \"touch '" + started + "'\" }"));

    var checked = Program.run(dir, "check plan.toml");

    assertThat(checked.status()).as(checked.errors()).isZero();
    assertThat(started).doesNotExist();
  }
}
