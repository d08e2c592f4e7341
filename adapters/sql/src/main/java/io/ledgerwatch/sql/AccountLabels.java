package io.ledgerwatch.sql;

import io.ledgerwatch.api.Ingredient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The statement that each account of a team's ledger still has the currency and the key with which
 * it was opened. Both follow from its number. The audit reads only numbers and balances, so nothing
 * else would see money change its currency or its owner.
 */
public interface AccountLabels {
  Ingredient STATEMENT =
      new Ingredient(
              "accounts-keep-their-currencies-and-keys",
              Ingredient.Kind.STATEMENT,
              List.of("SELECT 1 FROM {account} WHERE 1 = 0", "{relabelled}"))
          .asRoutine();

  Dialect dialect();

  /** SQL for a value of any type as text. */
  String asText(String value);

  String literal(String text);

  /** SQL that says whether a key is that of the account with a number. */
  String isKeyOf(String key, String number);

  /** What fills the blanks of {@link #STATEMENT}, if the plan names a column for either. */
  default Optional<IngredientSql> blanks() {
    LedgerNames names = dialect().columns();
    String number = dialect().quotedId(SqlTable.ACCOUNT);
    List<String> shown = new ArrayList<>(List.of(number));
    List<String> rules = new ArrayList<>();
    for (String column : names.accountCurrency().map(dialect()::identifier).stream().toList()) {
      List<String> codes = names.currencyCodes();
      String code =
          IntStream.range(0, codes.size())
              .mapToObj(i -> "WHEN %d THEN %s".formatted(i, literal(codes.get(i))))
              .collect(
                  Collectors.joining(
                      " ", "CASE mod(%s, %d) ".formatted(number, codes.size()), " END"));
      shown.add(column);
      rules.add(plain(asText(column)) + " = " + plain(code));
    }
    for (String column : names.accountKey().map(dialect()::identifier).stream().toList()) {
      rules.add(isKeyOf(column, number));
    }
    if (rules.isEmpty() || names.setup().isEmpty()) {
      return Optional.empty();
    }
    String table = dialect().name(SqlTable.ACCOUNT);
    String query =
        "SELECT %s FROM %s WHERE %s >= 0 AND (%s) IS NOT TRUE ORDER BY 1 LIMIT 5"
            .formatted(String.join(", ", shown), table, number, String.join(" AND ", rules));
    return Optional.of(new IngredientSql(Map.of("account", table, "relabelled", query)));
  }

  /** A column's type may pad a code, fold its case, or store it as a number. */
  private static String plain(String text) {
    return "lower(trim(LEADING '0' FROM trim(%s)))".formatted(text);
  }
}
