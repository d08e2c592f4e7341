/**
 * Audits a copy that has no usable history of its own, in the history that a member lends to it.
 */
@NullMarked
package io.ledgerwatch.audit.borrowed;

import org.jspecify.annotations.NullMarked;
