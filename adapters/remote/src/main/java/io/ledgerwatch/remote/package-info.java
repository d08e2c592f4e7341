/** The adapter that passes every call on to a program of the user's. See docs/remote.md. */
@NullMarked
package io.ledgerwatch.remote;

import org.jspecify.annotations.NullMarked;
