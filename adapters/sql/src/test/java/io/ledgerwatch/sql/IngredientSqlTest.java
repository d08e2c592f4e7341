package io.ledgerwatch.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Ingredient;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IngredientSqlTest {
  private static final IngredientSql SQL = new IngredientSql(Map.of("account", "\"{id}$1\""));

  @Test
  void aStatementOfOneLegIsRepeatedForEachInTheOrderOfTheAccounts() {
    Ingredient spelling = spelling("{account} {id} -{change}", "{legs}; {ids}; {changes}; '{1}'");

    assertThat(SQL.transfer(spelling, new TreeMap<>(Map.of(9L, -5L, 2L, 4L, 7L, 1L))))
        .containsExactly(
            "\"{id}$1\" 2 -(4)",
            "\"{id}$1\" 7 -(1)",
            "\"{id}$1\" 9 -(-5)",
            "(2, 4), (7, 1), (9, -5); 2, 7, 9; 4, 1, -5; '{1}'");
  }

  @Test
  void aJobHasNoLegs() {
    Ingredient job = new Ingredient("job", Ingredient.Kind.UPKEEP, List.of("VACUUM {id}"));

    assertThatThrownBy(() -> SQL.validate(job)).hasMessageContaining("unknown blank {id}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t; commit", " END", "ROLLBACK", "x;\nPREPARE TRANSACTION 'a'"})
  void aSpellingMayNotEndItsTransaction(String statement) {
    SQL.validate(spelling("SAVEPOINT a; ROLLBACK TO a", "DO $$ BEGIN NULL; END $$"));

    assertThatThrownBy(() -> SQL.validate(spelling(statement)))
        .hasMessageContaining("ends its transaction");
  }

  private static Ingredient spelling(String... sql) {
    return new Ingredient("ours", Ingredient.Kind.SPELLING, List.of(sql));
  }
}
