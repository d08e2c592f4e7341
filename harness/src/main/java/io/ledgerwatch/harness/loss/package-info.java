/** Finds out whether a copy has lost commits, and counts and places what was lost. */
@NullMarked
package io.ledgerwatch.harness.loss;

import org.jspecify.annotations.NullMarked;
