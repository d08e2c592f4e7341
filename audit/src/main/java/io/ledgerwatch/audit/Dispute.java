package io.ledgerwatch.audit;

/** The store told a worker one outcome, and the transfer was settled with the other. */
public record Dispute(Transfer told, Transfer settled) {}
