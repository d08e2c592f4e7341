package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.OpenEnded;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The example adapters in other languages, and a Java one behind the same protocol. */
class RemoteIT {
  private static final Path EXAMPLES = Program.ROOT.resolve("examples/adapters");

  @TempDir Path dir;

  @Test
  void thePythonTutorialPassesThoughItsProgramKeepsDying() throws Exception {
    copy("python");
    assertThat(Files.readAllLines(dir.resolve("adapter.py"))).hasSizeLessThan(200);
    doctor();
    // Each program ends in its 20th commit call, once it has committed and before it replies.
    edit(
        "            return reply\n",
        """
                    if call is commit and next(COUNT) == 20:
                        open("died", "w").close()
                        os._exit(1)
                    return reply
        """);
    edit("LATEST = ", "COUNT = iter(range(10**9))\nLATEST = ");
    ledgerwatch(0, "run", "plan.toml", "--out", "run", "--set", "pass.min_load=0.1");
    assertThat(dir.resolve("died")).exists();
    ledgerwatch(0, "clean", "plan.toml");
    assertThat(dir.resolve("bank.sqlite")).doesNotExist();
  }

  @Test
  void aStoreThatIgnoresConditionsOnAccountsFails() throws Exception {
    copy("python");
    edit("value(db, key) == expected for", "key < 2**56 or value(db, key) == expected for");
    ledgerwatch(1, "run", "plan.toml", "--out", "run", "--set", "bank.accounts=20");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "position"]) for key in request["keys"] | "position"]) for key in sorted(request["keys"]) | rows
          (k, position, b, a)                     | (k, position, b, a[:10])                        | rows
          (k, position, b, a)                     | (k & ~(2**56 - 2**32), position, b, a)          | rows
          ORDER BY position",                     | ORDER BY position LIMIT 100",                   | rows
          key < ? ORDER BY position               | key < min(?, 2 << 56) ORDER BY position         | rows
          key < :to                               | key < min(:to, 1 << 56)                         | rows
          outcomes.append(                        | db.commit(); threading.Event().wait(0.5 * (writes[0][0] == 2**56 + 420)); db.execute("BEGIN IMMEDIATE"); outcomes.append( | fencing
          """)
  void doctorFindsAnEverydayMistake(String was, String is, String check) throws Exception {
    copy("python");
    edit(was, is);
    assertThat(ledgerwatch(1, "doctor", "plan.toml", "--retention", "0"))
        .containsPattern("FAILED +" + check);
  }

  @Test
  void partitionsThatLeaveKeysOutAreRefused() throws Exception {
    copy("python");
    edit("\"promises\":", "\"partitions\": [{\"from\": 0, \"to\": 1000}], \"promises\":");
    assertThat(ledgerwatch(2, "run", "plan.toml", "--out", "run")).contains("end at key 1000");
  }

  @Test
  void theGoExamplePassesItsOwnTests() throws Exception {
    Program.assumeInstalled("go");
    copy("go");
    assertThat(Program.start(dir, "go", "test", "-vet=off").expect(0)).contains("PASS");
  }

  @Test
  void theGoExamplePassesOnEtcd() throws Exception {
    Program.assumeInstalled("go", "etcd");
    copy("go");
    Program.start(dir, "go", "build").expect(0);
    doctor();
    String plan = dir.resolve("plan.toml").toString();
    try (Run run = new Run(dir, plan, OpenEnded.SETTINGS.toArray(String[]::new))) {
      run.awaitLoad();
      run.finishAfter(480).expectPass();
    }
  }

  @Test
  void aJavaAdapterKeepsTheContractBehindTheProtocol() throws Exception {
    Program.assumeInstalled("etcd");
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        bank.accounts = 2000
        load.rate = 100
        store.kind = "remote"
        store.options.command = '''java -cp "%1$s/*:%1$s/adapters/remote.jar:%1$s/adapters/etcd.jar" \\
          io.ledgerwatch.remote.serve.Serve etcd'''
        """
            .formatted(Program.ROOT.resolve("cli/target/lib")));
    assertThat(doctor()).containsPattern("ok +change stream");
  }

  private String doctor() throws Exception {
    return ledgerwatch(0, "doctor", "plan.toml", "--retention", "0");
  }

  private String ledgerwatch(int status, String... arguments) throws Exception {
    return Program.ledgerwatch(dir, Map.of(), arguments).expect(status);
  }

  private void copy(String example) throws IOException {
    try (Stream<Path> files = Files.list(EXAMPLES.resolve(example))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, dir.resolve(file.getFileName()));
      }
    }
  }

  private void edit(String was, String is) throws IOException {
    String text = Files.readString(dir.resolve("adapter.py"));
    assertThat(text).containsOnlyOnce(was);
    Files.writeString(dir.resolve("adapter.py"), text.replace(was, is));
  }
}
