/**
 * Tests any database that has a JDBC driver, with a login that may only make tables.
 *
 * <p>The history is made of ordinary rows. Each transaction ends by inserting one journal row,
 * which lists the rows that it changed ({@link io.ledgerwatch.jdbc.JournalWriter}). Each heartbeat
 * moves the journal rows that it can see into the table of cuts, which gives them their positions
 * ({@link io.ledgerwatch.jdbc.Cuts}).
 */
@NullMarked
package io.ledgerwatch.jdbc;

import org.jspecify.annotations.NullMarked;
