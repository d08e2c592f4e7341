package io.ledgerwatch.api;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Why a store gave no answer. None of these is ever taken as a violation, or as a pass. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The causes that Ledgerwatch tells apart. */
  public enum Kind {
    /** The copy has not reached that version. Asking again later may work. */
    NOT_YET,
    /** The version is gone for good from that copy. */
    COLLECTED,
    /** Anything else. Asking again later may work. */
    UNAVAILABLE,
    /**
     * The store answered that it lacks the run's tables, as before a claim. To {@code clean} that
     * shows that no run holds the prefix. A run takes it for {@link #UNAVAILABLE}.
     */
    NO_TABLES,
    /**
     * The adapter itself has stopped the run's writes, since it could not audit them now. Only
     * {@link Store#readLatest} says so. That time is no outage of the store's.
     */
    WITHHELD
  }

  private final Kind kind;

  public StoreException(Kind kind, String message) {
    this(kind, message, null);
  }

  public StoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }

  /** Whether a failed future's cause is of this kind. */
  public static boolean is(Kind kind, @Nullable Throwable failure) {
    return failure != null && of(failure).kind == kind;
  }

  /** The store exception behind a failed future; any other failure becomes "unavailable". */
  public static StoreException of(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return of(cause);
    }
    return failure instanceof StoreException known
        ? known
        : new StoreException(Kind.UNAVAILABLE, failure.toString(), failure);
  }
}
