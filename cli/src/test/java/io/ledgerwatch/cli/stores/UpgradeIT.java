package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeIT {
  @Test
  void aMemberIsStoppedInGoodOrderAndStartedAsTheOtherProgram(@TempDir Path dir) throws Exception {
    Program.assumeInstalled("etcd");
    Path newer =
        Files.writeString(
            dir.resolve("newer"), "#!/bin/sh\necho the newer release\nexec etcd \"$@\"\n");
    assertThat(newer.toFile().setExecutable(true, false)).isTrue();
    assertThat(dir.toFile().setExecutable(true, false)).isTrue();
    String faults =
        "faults=[{at='1s',action='upgrade',target='member-2'},{at='1s',after='ready',action='kill',target='member-3',for='1s'}]";

    try (Run run =
        Run.light(
            dir,
            "etcd.toml",
            "duration=4s",
            "pass.min_load=0.1",
            "store.upgrade_to=" + newer,
            faults)) {
      assertThat(run.expectPass().get("faults").findValuesAsString("action"))
          .containsExactly("upgrade", "kill");
      assertThat(dir.resolve("run/logs/member-2.log"))
          .content()
          .containsSubsequence("received signal", "the newer release");
      assertThat(dir.resolve("run/logs/member-3.log"))
          .content()
          .doesNotContain("the newer release");
    }
  }
}
