/** What the tests of all modules share, and the two programs through which the suite runs them. */
@NullMarked
package io.ledgerwatch.testing;

import org.jspecify.annotations.NullMarked;
