/** Picks the exhibits out of captured rows, after a check has failed. Pure. */
@NullMarked
package io.ledgerwatch.audit.search;

import org.jspecify.annotations.NullMarked;
