/** Hunts for failures on any store: many seeded runs, and the smallest plan that still fails. */
@NullMarked
package io.ledgerwatch.cli.hunt;

import org.jspecify.annotations.NullMarked;
