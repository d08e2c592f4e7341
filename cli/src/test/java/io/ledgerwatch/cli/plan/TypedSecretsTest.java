package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.report.Masking;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
        "mysql -uroot \\\n  -pOther2",
        "mysqladmin shutdown -pOther2",
        "true; /usr/bin/mysql -p12345",
        "docker exec db mysql -pOther2 bank",
        "docker exec -i mysql mysql -p12345 bank",
        "ssh db timeout 9 /usr/bin/mariadb-admin -pOther2 shutdown",
        "kubectl exec db-0 -- mysqladmin shutdown -pOther2",
        "docker exec db mysql -e \"STOP REPLICA; DO 1\" -uroot -pOther2",
        "sql \"CHANGE MASTER TO MASTER_PASSWORD = 'Other2'\"",
        "python3 tell.py --password Other2",
        "curl -H 'Authorization: Bearer Other2' $1",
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
        "ssh mysql -p2222 reboot; ssh me@mariadb -p2222 reboot",
        "cp /var/lib/mysql /backup -pR; journalctl -u mysql -perr",
        "runuser -u mysql -- ls; sudo -u mysql cp -pR a b",
        "kubectl patch pod mysql -p={}",
        "mongosh $1 -p \"$PW\" --port 1",
        "curl -u me:$PW http://db:8008/restart",
        "etcdctl --user=\"$LOGIN\" --endpoints db:2379 defrag",
        "docker run -e MYSQL_ALLOW_EMPTY_PASSWORD=yes mysql",
        "docker run --name mysql -e A=b -p127.0.0.1:3307:3306 x",
        "systemctl show mysql -pActiveState",
        "psql --no-password bank; tool --password \"$(cat '/run/password')\"",
        "curl -H \"Authorization: Bearer $KEY\" $1",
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{command = 'serve --password Other2'}",
        "{command = 'serve', api_key = 'Other2'}"
      })
  void soIsAnAdaptersOption(String options) {
    Plan past = PlanFile.of("plan", "store.kind = 'remote'\nstore.options = " + options).pastPlan();
    assertThatThrownBy(() -> TypedSecrets.refuseInCommands(past, known))
        .hasMessageMatching("store.options.\\w+: holds a password.*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://{endpoint}/bank?user=me&password=%23Other2",
        "jdbc:mariadb://{endpoint}/?password=$Other2",
        "jdbc:oracle:thin:me/Other2@//{endpoint}/ORCL",
        "jdbc:oracle:thin:me/\"Other 2\"@{endpoint}:ORCL",
        "jdbc:sqlserver://{endpoint};password = Other2",
        "jdbc:sqlserver://{endpoint};accessToken=Other2",
        "jdbc:sqlserver://{endpoint};keyStoreSecret={Other2}",
        "jdbc:mysql://me:$Other2@{endpoint}/bank",
        "jdbc:any://{endpoint};PWD=Other2",
        "jdbc:any://{endpoint}?api_key=Other2"
      })
  void aUrlWithAPasswordIsRefusedOfAStoreAndOfAFollower(String url) {
    assertThatThrownBy(() -> refuse("store.kind = 'sql'\nstore.options.url = '%s'", url))
        .hasMessageStartingWith("store.options.url: holds a password")
        .hasMessageNotContaining("Other");
    String follower =
        "store.kind = 'postgresql'\nfollowers = [{name = 'copy', kind = 'sql', endpoints = ['db:1'], options.url = '%s'}]";
    assertThatThrownBy(() -> refuse(follower, url))
        .hasMessageStartingWith("followers.0.options.url: holds a password");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:oracle:thin:@//{endpoint}/ORCL",
        "jdbc:oracle:thin:/@{endpoint}",
        "jdbc:h2:tcp://{endpoint}/bank;USER=me@corp;PASSWORD=",
        "jdbc:postgresql://{endpoint}/bank?user=me@corp&sslkey=/keys/me.pk8",
        "jdbc:sqlserver://{endpoint};password=;databaseName=bank",
        "jdbc:any://{endpoint}?cacheToken=true"
      })
  void oneWithNoneRuns(String url) {
    assertThatCode(() -> refuse("store.kind = 'sql'\nstore.options.url = '%s'", url))
        .doesNotThrowAnyException();
  }

  private void refuse(String plan, String url) {
    TypedSecrets.refuseInCommands(PlanFile.of("plan", plan.replace("%s", url)).pastPlan(), known);
  }

  @Test
  void aLineThatIsNoTomlIsQuotedWithoutItsPassword() {
    assertThatThrownBy(() -> PlanFile.of("plan", "[store.options]\npassword=Other2").plan())
        .hasMessageStartingWith("plan:2: not valid TOML")
        .hasMessageNotContaining("Other2");
  }

  private static Plan withHook(String command) {
    String toml = "store.kind = 'postgresql'\nhooks.on_violation = '''%s'''".formatted(command);
    return PlanFile.of("plan", toml).pastPlan();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "token_file = Other2 | add quotes",
        "token_file = \u201cOther2\u201d | curly quotes",
        "authority = 'Other2' | Duplicate key"
      })
  void itsErrorIsStillTheTrueOne(String line, String error) {
    assertThatThrownBy(() -> PlanFile.of("plan", "authority = 'a'\n" + line).plan())
        .hasMessageContaining(error)
        .hasMessageNotContaining("Other2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "store.endpoints = 'postgresql://me:Other2@db/bank'",
        "store.endpoints = [\n'db:1'\n'postgresql://me:Other2@db/bank'\n]"
      })
  void noErrorRepeatsThePasswordOfAUrl(String toml) {
    assertThatThrownBy(() -> PlanFile.of("plan", toml).plan())
        .hasMessageStartingWith("plan:")
        .hasMessageNotContaining("Other2");
  }

  @Test
  void aCheckMayReadAColumnOfPasswordsButNotHoldOne() {
    TypedSecrets.refuseInCommands(
        withCheck("SELECT 'a' FROM u WHERE password=name OR 'b' = name"), known);
    Plan past = withCheck("SELECT dblink_exec('host=db password=Other2', 'SELECT 1')");
    assertThatThrownBy(() -> TypedSecrets.refuseInCommands(past, known))
        .hasMessageStartingWith("checks.0.query: holds a password");
  }

  private static Plan withCheck(String query) {
    String toml =
        "store.kind = 'postgresql'\nchecks = [{name = 'mine', query = \"%s\"}]".formatted(query);
    return PlanFile.of("plan", toml).pastPlan();
  }
}
