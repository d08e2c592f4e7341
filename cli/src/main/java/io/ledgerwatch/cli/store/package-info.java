/**
 * The store under test, as the launcher starts, claims and releases it. Start at {@link RunStore}.
 */
@NullMarked
package io.ledgerwatch.cli.store;

import org.jspecify.annotations.NullMarked;
