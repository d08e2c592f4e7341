/** A lead auditor's end of the log: it reads the groups, and closes abandoned streams. */
@NullMarked
package io.ledgerwatch.harness.log.reader;

import org.jspecify.annotations.NullMarked;
