/** A log node: it stores what it is sent, and catches up with its peers. */
@NullMarked
package io.ledgerwatch.harness.log.node;

import org.jspecify.annotations.NullMarked;
