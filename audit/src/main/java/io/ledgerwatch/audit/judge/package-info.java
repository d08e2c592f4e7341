/** Blame, as pure functions: exhibits become anomalies, and anomalies are grouped into findings. */
@NullMarked
package io.ledgerwatch.audit.judge;

import org.jspecify.annotations.NullMarked;
