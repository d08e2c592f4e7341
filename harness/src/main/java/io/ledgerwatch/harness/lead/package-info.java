/** The lead auditor takes a run through opening, load and closing. */
@NullMarked
package io.ledgerwatch.harness.lead;

import org.jspecify.annotations.NullMarked;
