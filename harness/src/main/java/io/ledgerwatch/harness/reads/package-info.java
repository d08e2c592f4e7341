/**
 * Catches reads that are wrong only for a moment, which snapshots would miss. Stored damage is left
 * to the audit: a read is reported here only once the store has contradicted it.
 */
@NullMarked
package io.ledgerwatch.harness.reads;

import org.jspecify.annotations.NullMarked;
