package io.ledgerwatch.api;

/**
 * A second adapter for one {@code store.kind}, which a plan's options choose in place of the usual
 * one. It is listed for the service loader before the usual one.
 */
public interface AdapterVariant extends StoreAdapter {
  /** Whether a plan asks for this adapter. It connects to nothing. */
  boolean isChosenBy(StoreSettings settings);
}
