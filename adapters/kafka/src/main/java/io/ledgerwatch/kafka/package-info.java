/** Rebuilds a store's commits from Debezium's topics. See docs/kafka.md. */
@NullMarked
package io.ledgerwatch.kafka;

import org.jspecify.annotations.NullMarked;
