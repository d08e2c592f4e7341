/** A Galera node's history, in which a position is the last part of a GTID. */
@NullMarked
package io.ledgerwatch.mariadb.galera;

import org.jspecify.annotations.NullMarked;
