/** The records of a stream, and the entries that carry them to disks and peers. */
@NullMarked
package io.ledgerwatch.harness.log.format;

import org.jspecify.annotations.NullMarked;
