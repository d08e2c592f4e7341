/** Joins the receipts that copies show with the outcomes in the log, transfer by transfer. */
@NullMarked
package io.ledgerwatch.audit.join;

import org.jspecify.annotations.NullMarked;
