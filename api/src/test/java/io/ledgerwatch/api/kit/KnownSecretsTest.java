package io.ledgerwatch.api.kit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KnownSecretsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "postgresql://me:plain@db/x | plain",
        "jdbc:postgresql://db/x?password=in;query&user=me | in;query",
        "Server=db;Pwd=for&odbc;Uid=me | for&odbc",
        "host=db password='two words' user=me | two words",
        "mysql://me:with/slash@db/x | with/slash",
        "mysql://me@corp:with@sign@db/x | with@sign",
        "mongodb://me:a+b%21c@db/x | a+b!c",
        "redis://:100%sure@db | 100%sure",
        "a://me:first@one,b://me:sec/ond@two | sec/ond",
        "me:for-go@tcp(db:3306)/x | for-go"
      })
  void aConnectionStringsPasswordIsHiddenWhole(String variable, String password) {
    assertThat(new KnownSecrets(Map.of("DB", variable)).hide(password)).isEqualTo("[hidden]");
  }

  @Test
  void soIsThePasswordInADialectsFile(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("mine"), "url = jdbc:any://db?password=Other2\n");
    KnownSecrets known = new KnownSecrets(Map.of());
    known.watch(new StoreSettings(List.of(), "bank", false, Map.of("dialect", file.toString())));
    assertThat(known.hide("Other2")).isEqualTo("[hidden]");
  }

  @Test
  void oraclesFormOfAUrlIsKnownToo() {
    Map<String, String> environment = Map.of("DB", "jdbc:oracle:thin:me/Other2@//db:1521/ORCL");
    assertThat(new KnownSecrets(environment).hide("Other2")).isEqualTo("[hidden]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://cache:8080/npm/@scope", "postgresql://me@db:5432/x", "/bin:/a@b"})
  void anAddressAloneIsNoSecret(String variable) {
    assertThat(new KnownSecrets(Map.of("DB", variable)).spellings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"it'\\''s-mine", "it'\"'\"'s-mine"})
  void anApostropheIsKnownAsEachShellQuotesIt(String printed) {
    assertThat(new KnownSecrets(Map.of("A_PASSWORD", "it's-mine")).hide(printed))
        .isEqualTo("[hidden]");
  }
}
