/** The checks, window by window, on tallies. */
@NullMarked
package io.ledgerwatch.harness.check;

import org.jspecify.annotations.NullMarked;
