package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Ingredients;
import io.ledgerwatch.report.view.RunResult;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a failure itself says about the ingredients that can have caused it.
 *
 * @param known every ingredient, by name
 * @param tables the further tables whose rule is broken; none if the failure is the bank's
 * @param spelling that of the transfer whose legs are wrong
 */
record Symptom(
    Map<String, IngredientDefinition> known, Set<String> tables, Optional<String> spelling) {
  private static final String STATEMENT = io.ledgerwatch.audit.Kind.WRONG_STATEMENT.label() + "-";

  /** A statement's finding has the statement's name in its id. */
  static Symptom of(
      Map<String, IngredientDefinition> known, String finding, Optional<String> spelling) {
    return new Symptom(
        known,
        finding.startsWith(STATEMENT)
            ? tablesOf(known, finding.substring(STATEMENT.length()))
            : Set.of(),
        spelling);
  }

  /** Whether an ingredient of a campaign can bear on a run's failure. */
  static BiPredicate<String, RunResult> causesIn(Charter charter) {
    Map<String, IngredientDefinition> known = Ingredients.knownTo(charter.store(), charter.plan());
    return (name, run) ->
        !known.containsKey(name)
            || of(known, String.valueOf(run.failure()), run.spelling())
                .mayComeFrom(known.get(name));
  }

  /** The further tables that an ingredient is, or is made for. */
  static Set<String> tablesOf(Map<String, IngredientDefinition> known, String name) {
    return Stream.concat(Stream.of(name), Ingredients.required(known, name).stream())
        .filter(one -> known.containsKey(one) && known.get(one).kind() == Kind.TABLE)
        .collect(Collectors.toSet());
  }

  boolean names(IngredientDefinition one) {
    return spelling.filter(one.name()::equals).isPresent();
  }

  /** Any setting can bear on it, but no other spelling, and nothing that is for another table. */
  boolean mayComeFrom(IngredientDefinition one) {
    return one.kind() == Kind.SETTING
        || (tables.equals(tablesOf(known, one.name()))
            && (one.kind() != Kind.SPELLING || spelling.isEmpty() || names(one)));
  }
}
