package io.ledgerwatch.cli.doctor;

import org.jspecify.annotations.Nullable;

/** A way in which a store or its adapter breaks the contract. */
final class ContractBreach extends RuntimeException {
  private static final long serialVersionUID = 1;

  ContractBreach(String message) {
    super(message);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
  static void require(boolean holds, String format, @Nullable Object... arguments) {
    if (!holds) {
      throw new ContractBreach(format.formatted(arguments));
    }
  }
}
