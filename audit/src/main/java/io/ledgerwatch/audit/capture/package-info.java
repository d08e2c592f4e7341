/** What an auditor read from a copy, raw and tallied. */
@NullMarked
package io.ledgerwatch.audit.capture;

import org.jspecify.annotations.NullMarked;
