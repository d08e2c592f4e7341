package io.ledgerwatch.audit;

/** How long the store took to answer the commit of a transfer, or to fail to. */
public record Latency(long medianMicros, long p99Micros, long p999Micros, long maxMicros) {}
