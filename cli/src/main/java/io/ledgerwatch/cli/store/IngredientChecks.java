package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import java.util.List;
import java.util.Optional;

/**
 * Refuses the ingredients that a store cannot have. It is for one store, and asks its release once.
 */
public final class IngredientChecks {
  private Optional<IngredientSupport> support = Optional.empty();
  private Optional<Release> release = Optional.empty();

  /** Makes the checks that need no connection. */
  public void validate(Plan plan) {
    validate(plan.store());
    if (!plan.checks().isEmpty() && hasAny(plan.store())) {
      Adapters.telling(
          "ingredients.use",
          () -> support(plan.store()).validateBesideChecks(plan.store().settings()));
    }
  }

  /**
   * The same, less what depends on the rest of the plan. Implied ingredients count as any other.
   */
  public void validate(Plan.Store store) {
    List<IngredientDefinition> all = store.ingredients().inForce(store.kind());
    for (IngredientDefinition one : all) {
      Optional<String> why = objection(store, one, all);
      if (why.isPresent()) {
        String remedy =
            store.ingredients().use().contains(one)
                ? ""
                : ". It has always = true, so list it in ingredients.never to go without it";
        throw new UsageException(
            "ingredients.use: \"%s\" %s%s".formatted(one.name(), why.get(), remedy));
      }
    }
    if (hasAny(store)) {
      Adapters.telling("ingredients.use", () -> support(store).validate(store.settings()));
    }
  }

  /** A team's own cluster has to answer for this. */
  public synchronized void requireRelease(Plan.Store store) {
    for (IngredientDefinition one : store.ingredients().use()) {
      if (!one.leastRelease().equals(IngredientDefinition.ANY_RELEASE)) {
        release =
            release.or(
                () ->
                    Release.in(
                        Adapters.asking("store", () -> support(store).release(store.settings()))));
        if (release.orElseThrow().isBelow(one.leastRelease())) {
          throw new UsageException(
              "ingredients.use: \"%s\" needs release %s or later"
                  .formatted(one.name(), one.leastRelease().shortest()));
        }
      }
    }
  }

  private static boolean hasAny(Plan.Store store) {
    return store.settings().ingredients().stream().anyMatch(one -> !one.routine());
  }

  private static Optional<String> objection(
      Plan.Store store, IngredientDefinition one, List<IngredientDefinition> all) {
    if (!one.ownCluster() && !store.endpoints().isEmpty()) {
      return Optional.of(
          "needs a throwaway cluster, as it is not marked own_cluster: it may leave something behind, or disturb others");
    }
    if (store.hasSetup()
        && one.kind() == Ingredient.Kind.STATEMENT
        && !one.always()
        && one.isBundledFor(store.kind())) {
      return Optional.of("is written for Ledgerwatch's own tables, and this plan has a setup");
    }
    return all.stream()
        .filter(other -> one.neverWith().contains(other.name()) && !other.equals(one))
        .map(other -> "does not go with \"%s\"".formatted(other.name()))
        .findFirst();
  }

  private synchronized IngredientSupport support(Plan.Store store) {
    support = support.or(() -> Adapters.of(store).ingredients());
    return support.orElseThrow(
        () ->
            new UsageException(
                "ingredients.use: the store \"%s\" takes only settings, for any release"
                    .formatted(store.kind())));
  }
}
