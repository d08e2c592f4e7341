/**
 * The adapter for PostgreSQL. A position is the LSN of a commit record. The members share one
 * history, the WAL, and only their snapshots tell them apart.
 */
@NullMarked
package io.ledgerwatch.postgresql;

import org.jspecify.annotations.NullMarked;
