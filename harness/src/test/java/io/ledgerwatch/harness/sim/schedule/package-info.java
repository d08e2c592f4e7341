/** The faults and bugs that each kind of simulated run draws from its seed. */
@NullMarked
package io.ledgerwatch.harness.sim.schedule;

import org.jspecify.annotations.NullMarked;
