/** A throwaway Galera cluster. */
@NullMarked
package io.ledgerwatch.mariadb.cluster;

import org.jspecify.annotations.NullMarked;
