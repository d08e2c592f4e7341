package io.ledgerwatch.audit;

/** Why a run is not a pass: a short stable code, and a sentence. */
public record Reason(ReasonCode code, String text) {}
