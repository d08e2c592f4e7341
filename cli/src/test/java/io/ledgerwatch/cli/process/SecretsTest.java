package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  @Test
  void aFleetsPrivateKeyIsHidden(@TempDir Path dir) throws IOException {
    Path key = Files.writeString(dir.resolve("key.pem"), "line-of-the-key");
    String toml =
        "fleet = {hosts = ['a', 'b', 'c'], tls_certificate = '%s', tls_key = '%1$s', tls_authority = '%1$s'}";
    Plan plan = PlanFile.of("plan", toml.formatted(key)).plan();

    assertThat(new Secrets(plan, new RunFolder(dir), Map.of()).hide("line-of-the-key"))
        .isEqualTo("[hidden]");
  }
}
