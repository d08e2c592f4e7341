package io.ledgerwatch.api;

import java.util.Map;

/**
 * The tables of a team's own ledger, in one snapshot of one member. A digest is text, such as a
 * count and a hash, that is the same on two members just if their rows are.
 *
 * @param receipts the digest of the receipts, which tells whether two members have the same
 *     transfers
 * @param tables the digest of each table, by its name
 * @param leftOut the tables that cannot be compared, each with the reason
 */
public record TableDigests(
    String receipts, Map<String, String> tables, Map<String, String> leftOut) {}
