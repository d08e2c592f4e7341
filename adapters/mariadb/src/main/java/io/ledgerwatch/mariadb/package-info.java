/** The adapter for MariaDB Galera. Start at {@link MariaAdapter}. */
@NullMarked
package io.ledgerwatch.mariadb;

import org.jspecify.annotations.NullMarked;
