/** A worker node's end of the log: it opens streams, and writes them to a quorum. */
@NullMarked
package io.ledgerwatch.harness.log.writer;

import org.jspecify.annotations.NullMarked;
