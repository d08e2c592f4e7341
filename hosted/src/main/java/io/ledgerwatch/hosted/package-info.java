/**
 * What an adapter adds when its store's nodes are Ledgerwatch's own processes, and bugs can be
 * planted in it. Start at {@link HostedAdapter}.
 */
@NullMarked
package io.ledgerwatch.hosted;

import org.jspecify.annotations.NullMarked;
