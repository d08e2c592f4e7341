package io.ledgerwatch.audit.evidence;

/** A file that is no evidence, or is damaged. The message says why, in words for the user. */
public final class UnreadableEvidenceException extends Exception {
  private static final long serialVersionUID = 1;

  UnreadableEvidenceException(String message) {
    super(message);
  }

  UnreadableEvidenceException(String message, Throwable cause) {
    super(message, cause);
  }
}
