/** A simulated store of four copies, with its legal modes and its bugs. It knows what it did. */
package io.ledgerwatch.harness.sim.store;
