/** Connections to PostgreSQL, and the names and definitions of what a run makes there. */
@NullMarked
package io.ledgerwatch.postgresql.client;

import org.jspecify.annotations.NullMarked;
