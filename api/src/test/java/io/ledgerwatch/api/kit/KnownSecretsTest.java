package io.ledgerwatch.api.kit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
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
