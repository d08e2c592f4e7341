package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Servers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchedLogTest {
  @TempDir Path dir;
  private final List<String> warnings = new ArrayList<>();

  private FetchedLog of(String script, int seconds) throws IOException {
    Plan plan =
        PlanFile.of(
                "plan",
                "store = {kind='etcd', endpoints=['a:1', 'b:1'], commands.logs='" + script + "'}")
            .plan();
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.logs());
    Files.createDirectories(folder.state());
    Files.writeString(folder.secret(), "correct-horse-battery");
    return new FetchedLog(
        plan,
        folder,
        Servers.of(plan.store().settings()).all().get(1),
        Duration.ofSeconds(seconds),
        warnings::add);
  }

  private Path log() {
    return dir.resolve("logs/member-2-fetched.log");
  }

  @Test
  void eachLineIsKeptOnceWithoutItsSecrets() throws IOException {
    long before = Instant.now().getEpochSecond();
    FetchedLog fetched = of("echo $1 $2 $LEDGERWATCH_SINCE; cat $LEDGERWATCH_RUN/theirs >&2", 60);
    Files.writeString(dir.resolve("theirs"), "login correct-horse-battery\r\n");
    fetched.fetch();
    Files.writeString(dir.resolve("theirs"), "promoted", StandardOpenOption.APPEND);
    fetched.fetchTheRest();
    List<String> lines = Files.readAllLines(log());
    assertThat(lines).hasSize(3).endsWith("login " + "*".repeat(21), "promoted");
    assertThat(Long.parseLong(lines.get(0).replace("b:1 2 ", "")))
        .isBetween(before, Instant.now().getEpochSecond());
  }

  @Test
  void aFloodKeepsItsEndAndNoMoreThanTheBound() throws IOException {
    FetchedLog fetched = of("seq -f $$-%0500g 8000; echo last $$", 60);
    for (int i = 0; i < 12; i++) {
      fetched.fetch();
      assertThat(Files.size(log()))
          .isLessThanOrEqualTo(FetchedLog.MOST_KEPT_BYTES + FetchedLog.MOST_BYTES);
    }
    assertThat(Files.readAllLines(log())).last().asString().startsWith("last ");
  }

  @ParameterizedTest
  @CsvSource({"no-such-tool, 60, ended with status 127", "sleep 600, 1, did not end within 1 s"})
  void aCommandThatIsMissingOrHangsIsNamedOnce(String script, int seconds, String how)
      throws IOException {
    FetchedLog fetched = of(script, seconds);
    fetched.fetch();
    fetched.fetchTheRest();
    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("member-2", "store.commands.logs " + how);
  }
}
