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

  /** The judge takes a search's exhibits as well formed, and a file may have been edited. */
  static UnreadableEvidenceException incomplete(RuntimeException cause) {
    return new UnreadableEvidenceException("its evidence is incomplete or out of range", cause);
  }
}
