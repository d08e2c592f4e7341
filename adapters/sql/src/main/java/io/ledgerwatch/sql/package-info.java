/** What the adapters for SQL databases share: the tables, connections, reads and snapshots. */
@NullMarked
package io.ledgerwatch.sql;

import org.jspecify.annotations.NullMarked;
