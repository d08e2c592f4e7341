/**
 * The throwaway cluster: a primary, two synchronous standbys and a logical subscriber. Each member
 * is a shell script that follows the orders which the launcher leaves in a folder.
 */
@NullMarked
package io.ledgerwatch.postgresql.cluster;

import org.jspecify.annotations.NullMarked;
