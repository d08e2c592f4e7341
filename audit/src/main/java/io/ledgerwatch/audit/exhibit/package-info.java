/** The raw answers of the store and the log on which findings rest, as evidence stores them. */
@NullMarked
package io.ledgerwatch.audit.exhibit;

import org.jspecify.annotations.NullMarked;
