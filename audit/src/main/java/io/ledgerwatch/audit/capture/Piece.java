package io.ledgerwatch.audit.capture;

import io.ledgerwatch.api.KeyRange;

/**
 * One piece of audit work, which any auditor can do, any number of times: the changes to a range of
 * one copy above {@code after} and up to {@code through}, or its rows at one position. The
 * positions are the copy's own.
 */
public record Piece(boolean snapshot, String copy, KeyRange range, long after, long through) {
  public static Piece snapshot(String copy, KeyRange range, long position) {
    return new Piece(true, copy, range, position, position);
  }

  public static Piece history(String copy, KeyRange range, long after, long through) {
    return new Piece(false, copy, range, after, through);
  }

  public Piece within(KeyRange part) {
    return new Piece(snapshot, copy, part, after, through);
  }
}
