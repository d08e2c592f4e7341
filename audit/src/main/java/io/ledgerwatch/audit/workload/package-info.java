/**
 * What the load does, and what that allows the rows to hold. A {@link Workload} draws each {@link
 * Operation}, and the {@link Bank} gives the opening rows and the rules for values and totals. The
 * checks ask these three, so that a new kind of operation changes this package and the writers.
 */
@NullMarked
package io.ledgerwatch.audit.workload;

import org.jspecify.annotations.NullMarked;
