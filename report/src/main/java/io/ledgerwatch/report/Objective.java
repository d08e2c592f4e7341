package io.ledgerwatch.report;

import org.jspecify.annotations.Nullable;

/**
 * One of the plan's objectives, and how the run did.
 *
 * @param measured null if nothing was
 * @param unit of both numbers: {@code millis} or {@code micros}
 * @param text the same in a sentence
 */
public record Objective(
    String name, long limit, @Nullable Long measured, boolean met, String unit, String text) {}
