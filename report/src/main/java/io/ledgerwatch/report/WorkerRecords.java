package io.ledgerwatch.report;

import io.ledgerwatch.audit.Tenth;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What workers wrote down of each tenth of a second.
 *
 * @param tenths reads them anew at each call
 */
public record WorkerRecords(Supplier<Stream<Tenth>> tenths, Extent extent) {

  /** Whose they should be. */
  public enum Extent {
    ALL_WORKERS,
    /** They should be those of all, and some worker node has none. */
    TOO_FEW_WORKERS,
    /** Those of one host of a fleet. */
    SOME_WORKERS,
    NO_WORKER
  }

  void forEach(Consumer<Tenth> action) {
    try (Stream<Tenth> all = tenths.get()) {
      all.forEach(action);
    }
  }
}
