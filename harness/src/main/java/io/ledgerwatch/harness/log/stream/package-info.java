/** Streams in memory, as workers and log nodes alike hold them. */
@NullMarked
package io.ledgerwatch.harness.log.stream;

import org.jspecify.annotations.NullMarked;
