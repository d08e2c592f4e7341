package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.store.Adapters;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each script of a throwaway member, around a stand-in server that needs a moment to stop. */
class OrderlyStopTest {
  private static final String SERVER =
      """
      #!/usr/bin/perl
      sub tell_that { open(my $file, ">>", "$ENV{SCENE}/told"); print $file "$_[0]\\n"; }
      $SIG{$_} = sub { $signal //= $_[0] } for qw(TERM INT QUIT);
      tell_that("up");
      select(undef, undef, undef, 0.05) until $signal;
      select(undef, undef, undef, 0.05) for 1 .. 4;
      tell_that($signal);
      """;

  /** It lays out the files that the script expects, and then becomes the script. */
  private static final String SCENE =
      """
      export SCENE=$0
      cd "$0" && mkdir data && chmod +x postgres
      touch data/whole primary rewind.sh && echo join >go
      echo 1 | tee data/generation verifier secret cert.pem key.pem >/dev/null
      ln -s "$0/secret" password && echo 1 wait >m.orders && : >m.conf
      echo 'release=15 bin=$SCENE here=$SCENE shared=$SCENE patroni=$SCENE/postgres' >environment.sh
      echo 'own() { :; }; unprivileged() { exec "$@"; }' >>environment.sh
      case $1 in
        patroni) echo '{}' >m.yml && exec sh member.sh "$0" m "$0" ;;
        postgresql) exec sh member.sh "$0" m "$0" ;;
        replica) exec sh -c "$(cat replica.sh)" "$0" . . mysql 1 "$0/orders" "$0/postgres" ;;
        galera)
          (until [ -e waiting.$$ ]; do sleep 0.05; done; mv go go.$$) &
          exec sh -c "$(cat member.sh)" "$0" . . '' "$0/postgres" ;;
      esac
      """;

  @TempDir Path dir;

  /** PostgreSQL takes INT for a fast shutdown, and QUIT for a crash. */
  @ParameterizedTest
  @CsvSource({
    "postgresql, postgresql, member.sh, INT",
    "patroni, postgresql, member.sh keeper.py, TERM",
    "galera, mariadb, member.sh, TERM",
    "replica, mariadb, replica.sh, TERM"
  })
  void anUpgradeLetsTheServerShutDown(String scene, String kind, String scripts, String signal)
      throws IOException {
    Plan.Store store = PlanFile.of("plan", "store.kind = '%s'".formatted(kind)).plan().store();
    LocalCluster cluster = Adapters.of(store).localCluster().orElseThrow();
    Path home = Files.createDirectory(dir.resolve("home"));
    Files.writeString(home.resolve("postgres"), SERVER);
    for (String script : scripts.split(" ", -1)) {
      String name = "/io/ledgerwatch/%s/cluster/%s".formatted(kind, script);
      try (InputStream in = Objects.requireNonNull(cluster.getClass().getResourceAsStream(name))) {
        Files.copy(in, home.resolve(script));
      }
    }
    List<String> words = List.of("sh", "-c", SCENE, home.toString(), scene);
    String stop = cluster.orderlyStopSignal();
    RunFolder folder = new RunFolder(dir.resolve("run"));
    try (Supervisor supervisor = new Supervisor(folder)) {
      NodeProcess member =
          new NodeProcess(
              folder,
              new Node("member-1", Node.Role.MEMBER, "member", "member"),
              "",
              folder.data("member-1"),
              new NodeProcess.Program(words, () -> words, () -> words, stop));
      supervisor.start(List.of(member));
      await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(home.resolve("told")));

      assertThat(member.stopToUpgrade(Duration.ofMinutes(1))).isTrue();

      assertThat(home.resolve("told")).hasContent("up\n" + signal);
    }
  }
}
