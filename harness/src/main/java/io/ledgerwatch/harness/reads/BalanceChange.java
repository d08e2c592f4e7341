package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.Heartbeat;

/**
 * Two reads in a row that gave one account different balances, on a copy that cannot read the past.
 * The copy's history must have both, between the two heartbeats.
 *
 * @param atMillis by the reader's own clock
 * @param since the heartbeat that the first read showed
 * @param until one that the copy showed later, and that was written after the second read
 */
public record BalanceChange(
    String copy,
    long account,
    long from,
    long to,
    long atMillis,
    Heartbeat since,
    Heartbeat until) {}
