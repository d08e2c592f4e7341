package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record of the transaction topic.
 *
 * @param counts for an END, how many rows the commit has in each of the run's tables that it wrote;
 *     null for a BEGIN
 */
record Boundary(SourceCommit commit, @Nullable Map<SqlTable, Integer> counts) {}
