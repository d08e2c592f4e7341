/** How a holder of records answers the audit: outcomes, single transfers, and losses. */
@NullMarked
package io.ledgerwatch.harness.log.search;

import org.jspecify.annotations.NullMarked;
