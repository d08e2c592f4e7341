/** A log node's segments, and how the history is read back from them. */
@NullMarked
package io.ledgerwatch.harness.log.disk;

import org.jspecify.annotations.NullMarked;
