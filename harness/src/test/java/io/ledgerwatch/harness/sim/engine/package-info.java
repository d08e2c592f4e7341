/** The simulated machines, network, disks and store, and the truth that a run is held against. */
@NullMarked
package io.ledgerwatch.harness.sim.engine;

import org.jspecify.annotations.NullMarked;
