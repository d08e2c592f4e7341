/** Decides how much load the audit can keep up with. */
@NullMarked
package io.ledgerwatch.harness.pacing;

import org.jspecify.annotations.NullMarked;
