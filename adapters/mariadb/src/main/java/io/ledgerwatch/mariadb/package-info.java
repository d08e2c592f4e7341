/** The adapters for MariaDB and MySQL. Start at {@link BinlogAdapter}. */
@NullMarked
package io.ledgerwatch.mariadb;

import org.jspecify.annotations.NullMarked;
