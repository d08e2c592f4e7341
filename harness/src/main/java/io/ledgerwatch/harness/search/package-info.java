/** After a check has failed: fetches the captured rows, and files the exhibits. */
@NullMarked
package io.ledgerwatch.harness.search;

import org.jspecify.annotations.NullMarked;
