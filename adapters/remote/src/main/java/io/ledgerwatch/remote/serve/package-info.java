/** Puts any Java adapter behind the remote protocol. Start at {@link Serve}. */
@NullMarked
package io.ledgerwatch.remote.serve;

import org.jspecify.annotations.NullMarked;
