package io.ledgerwatch.api;

import java.util.Map;

/**
 * What a member says of itself, for the report.
 *
 * @param cluster the same for all members of one cluster
 * @param identity its own name or id, different for each member
 * @param release such as {@code PostgreSQL 15.18}
 * @param settings those that bear on safety, with no secret
 */
public record MemberInfo(
    String endpoint,
    String cluster,
    String identity,
    String release,
    Map<String, String> settings) {}
