/** What is known of a run for good. Every auditor keeps it, and any two sets merge. */
@NullMarked
package io.ledgerwatch.harness.facts;

import org.jspecify.annotations.NullMarked;
