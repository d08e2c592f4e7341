package io.ledgerwatch.harness.facts;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.copy.Leftovers;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that no follower had a slot of at the opening. If two leaders opened, either's will
 * do.
 *
 * @param free null until the followers have been read
 */
public record RunEpochs(@Nullable EpochRange free) implements Part<RunEpochs> {
  static final RunEpochs NONE = new RunEpochs(null);

  private static final Comparator<RunEpochs> ORDER =
      Comparator.comparing(
          RunEpochs::free,
          Comparator.nullsFirst(
              Comparator.comparingInt(EpochRange::size).thenComparingInt(EpochRange::above)));

  /** The epochs that streams may have, or null while that is not known. */
  public static @Nullable EpochRange of(Store store, Facts facts) {
    return Leftovers.holders(store).isEmpty() ? EpochRange.ALL : facts.part(NONE).free;
  }

  @Override
  public RunEpochs merge(RunEpochs other) {
    return BinaryOperator.maxBy(ORDER).apply(this, other);
  }
}
