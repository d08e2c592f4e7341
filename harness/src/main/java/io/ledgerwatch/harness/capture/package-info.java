/** Auditors read pieces of the store, tally them, and keep what they read. */
@NullMarked
package io.ledgerwatch.harness.capture;

import org.jspecify.annotations.NullMarked;
