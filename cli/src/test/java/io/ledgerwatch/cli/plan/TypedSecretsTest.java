package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.report.Masking;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class TypedSecretsTest {
  private final KnownSecrets known =
      new KnownSecrets(Map.of("A_PASSWORD", "Known-1", "PGPASSWORD", "postgres"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mysqldump -u me -pOther2 bank",
        "mongosh $1 -u me -p \"Other2\"",
        "etcdctl --user me:Other2 defrag",
        "etcdctl --user me --password Other2 defrag",
        "curl -s -u me:Other2 $1",
        "any-tool -a Known-1",
        "any-tool -wKnown-1"
      })
  void aCommandWithAPasswordIsRefusedThoughItsPastRunStillOpens(String command) {
    Plan past = withHook(command);
    assertThatThrownBy(() -> TypedSecrets.refuseInCommands(past, known))
        .hasMessageStartingWith("hooks.on_violation: holds a password")
        .hasMessageNotContainingAny("Other2", "Known-1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mysql -u me -p\"$PW\" -P3306 -e stop; mkdir -pv x",
        "ssh mysql-1 -p2222 reboot",
        "runuser -u mysql -- ls; sudo -u mysql cp -pR a b",
        "kubectl patch pod mysql -p={}",
        "mongosh $1 -p \"$PW\" --port 1",
        "curl -u me:$PW http://db:8008/restart",
        "etcdctl --user=\"$LOGIN\" --endpoints db:2379 defrag",
        "systemctl stop Known-12"
      })
  void oneThatTakesItFromElsewhereRuns(String command) {
    assertThatCode(() -> TypedSecrets.refuseInCommands(withHook(command), known))
        .doesNotThrowAnyException();
  }

  @Test
  void anEverydayWordIsMaskedInFreeTextAlone() {
    Plan plan = withHook("any-tool -a postgres");
    TypedSecrets.refuseInCommands(plan, known);
    JsonNode shown = new Masking(known).tree(plan.toTree());
    assertThat(shown.at("/hooks/on_violation").asString()).isEqualTo("any-tool -a [hidden]");
    assertThat(shown.at("/store/kind").asString()).isEqualTo("postgresql");
  }

  private static Plan withHook(String command) {
    String toml = "store.kind = 'postgresql'\nhooks.on_violation = '%s'".formatted(command);
    return PlanFile.of("plan", toml).pastPlan();
  }
}
