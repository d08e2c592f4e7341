/** The evidence of a finding: its format, its file, and its replay. */
@NullMarked
package io.ledgerwatch.audit.evidence;

import org.jspecify.annotations.NullMarked;
