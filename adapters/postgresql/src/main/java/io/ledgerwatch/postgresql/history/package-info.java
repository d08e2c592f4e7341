/** Row history, decoded from the WAL, and the replication slot that keeps it. */
@NullMarked
package io.ledgerwatch.postgresql.history;

import org.jspecify.annotations.NullMarked;
