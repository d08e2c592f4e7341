/** The messages of the remote protocol, for both of its ends. */
@NullMarked
package io.ledgerwatch.remote.protocol;

import org.jspecify.annotations.NullMarked;
