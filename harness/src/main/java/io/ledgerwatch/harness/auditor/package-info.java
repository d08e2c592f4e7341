/** An auditor or a stand-in as a node: elections, beats, and its callers. */
@NullMarked
package io.ledgerwatch.harness.auditor;

import org.jspecify.annotations.NullMarked;
