/** Blame, as pure functions: exhibits become faults, and faults are grouped into findings. */
@NullMarked
package io.ledgerwatch.audit.judge;

import org.jspecify.annotations.NullMarked;
