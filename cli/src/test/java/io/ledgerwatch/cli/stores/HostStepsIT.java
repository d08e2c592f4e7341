package io.ledgerwatch.cli.stores;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Via;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The steps of the built-in faults, on stand-in members in namespaces that each scene makes. */
class HostStepsIT {
  private static final Path SCENES = Path.of("src/test/resources/host_scenes.py").toAbsolutePath();
  private static final String PLAN =
      """
      [store]
      kind = 'etcd'
      endpoints = ['192.0.2.1:7000']
      commands = { via = 'on "$2"', start = 'start-member "$2"' }
      host = { other_ports = [8008], data = '/run/lab/disk-$2/data', may_destroy_data = true }
      """;

  /** Every function without arguments is a scene. */
  static Stream<String> scenes() throws IOException {
    return Pattern.compile("(?m)^def (\\w+)\\(\\):")
        .matcher(Files.readString(SCENES))
        .results()
        .map(found -> found.group(1));
  }

  @ParameterizedTest
  @MethodSource("scenes")
  void theHostIsAsTheSceneExpects(String scene, @TempDir Path dir) throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "namespaces need root");
    Program.assumeInstalled("python3", "perl", "ip", "nft");
    Via via = PlanFile.of("plan", PLAN).plan().store().via().orElseThrow();
    List<String> names =
        new ArrayList<>(List.of("probe", "renew", "sweep", "addresses", "callers"));
    Via.STEPS.forEach(step -> names.addAll(List.of(step.command(), step.undo())));
    for (String name : names) {
      Files.writeString(dir.resolve(name), via.script(name));
    }
    Files.write(
        dir.resolve("steps"),
        Via.STEPS.stream().map(step -> step.command() + " " + step.undo()).toList());

    Program.start(
            dir,
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--mount-proc",
            "--fork",
            "--kill-child",
            "python3",
            "-B",
            SCENES.toString(),
            dir.toString(),
            scene)
        .expect(0);
  }
}
