/** How the hosts of a fleet agree on a run, and keep every other run out of it. */
@NullMarked
package io.ledgerwatch.cli.fleet;

import org.jspecify.annotations.NullMarked;
