/** A node's row history, read from its binlog. A commit's position is the last part of its GTID. */
@NullMarked
package io.ledgerwatch.mariadb.binlog;

import org.jspecify.annotations.NullMarked;
