package io.ledgerwatch.audit.workload;

/**
 * One account's part in a payment.
 *
 * @param by what the account gains; negative for a debit
 */
public record Leg(long account, long by) {}
