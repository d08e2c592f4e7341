package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.harness.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A step of a search that adds to the exhibits about transfers, and leaves the others alone. */
final class Placements {
  private Placements() {}

  static CompletableFuture<List<Exhibit>> each(
      List<Exhibit> exhibits, Function<PlacementExhibit, CompletableFuture<Exhibit>> step) {
    return Futures.all(
        exhibits.stream()
            .map(
                one ->
                    one instanceof PlacementExhibit found
                        ? step.apply(found)
                        : completedFuture(one))
            .toList());
  }
}
