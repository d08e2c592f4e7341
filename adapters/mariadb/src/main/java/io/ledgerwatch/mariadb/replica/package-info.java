/** The history of a source, a replica or a member of a group. Start at {@link GtidLog}. */
@NullMarked
package io.ledgerwatch.mariadb.replica;

import org.jspecify.annotations.NullMarked;
