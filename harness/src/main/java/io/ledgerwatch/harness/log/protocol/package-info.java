/** The calls between workers, log nodes and auditors, and their messages. */
@NullMarked
package io.ledgerwatch.harness.log.protocol;

import org.jspecify.annotations.NullMarked;
