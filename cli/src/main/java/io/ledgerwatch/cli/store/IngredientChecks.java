package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import java.util.Optional;

/**
 * Refuses the ingredients that a store cannot have. It is for one store, and asks its release once.
 */
public final class IngredientChecks {
  private Optional<IngredientSupport> support = Optional.empty();
  private Optional<Release> release = Optional.empty();

  /** Makes the checks that need no connection. */
  public void validate(Plan.Store store) {
    if (store.settings().ingredients().stream().anyMatch(one -> !one.routine())) {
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

  private synchronized IngredientSupport support(Plan.Store store) {
    support = support.or(() -> Adapters.of(store).ingredients());
    return support.orElseThrow(
        () ->
            new UsageException(
                "ingredients.use: the store \"%s\" takes only settings, for any release"
                    .formatted(store.kind())));
  }
}
