/** When transfers committed, by the run's own time, and the pauses that follow from that. */
@NullMarked
package io.ledgerwatch.harness.time;

import org.jspecify.annotations.NullMarked;
