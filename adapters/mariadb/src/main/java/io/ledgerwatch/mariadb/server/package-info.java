/** Reaching one MariaDB server. */
@NullMarked
package io.ledgerwatch.mariadb.server;

import org.jspecify.annotations.NullMarked;
