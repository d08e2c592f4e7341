/** Reads commits from a binlog, however the cluster numbers them. */
@NullMarked
package io.ledgerwatch.mariadb.binlog;

import org.jspecify.annotations.NullMarked;
