package io.ledgerwatch.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy that was broken off leaves a host's files cut short, or filled with other bytes. */
class DamagedFolderTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({
    "collect, identity, ''",
    "collect, identity, {\"run\":\"1",
    "collect, plan.toml, \u00ff",
    "collect, wiring.json, ''",
    "collect, wiring.json, {\"spec",
    "history, identity, \u00ff",
    "history, wiring.json, {\"spec"
  })
  void theDamagedFileIsNamed(String command, String file, String text) throws IOException {
    Path state = Files.createDirectories(dir.resolve("run/state"));
    Files.writeString(state.resolve("plan.toml"), "duration = '1s'");
    Files.writeString(state.resolve(file), text, ISO_8859_1);
    String run = dir.resolve("run").toString();
    String[] words =
        command.equals("collect")
            ? new String[] {command, run, "--out=" + dir.resolve("out")}
            : new String[] {command, run};

    StringWriter errors = new StringWriter();
    assertThat(Main.commandLine().setErr(new PrintWriter(errors)).execute(words)).isEqualTo(2);
    assertThat(errors.toString()).contains(file + " is damaged");
  }
}
