/**
 * The intent log, as workers and auditors see it. Records go from {@code writer} to {@code node}
 * and its {@code disk}, and come back through {@code search} and {@code reader}.
 */
@NullMarked
package io.ledgerwatch.harness.log;

import org.jspecify.annotations.NullMarked;
