package io.ledgerwatch.postgresql.history;

/** WAL that {@link RawCommits} does not understand, and so leaves to the server's own decoding. */
sealed class NotPlain extends Exception {
  private static final long serialVersionUID = 1;

  NotPlain(String what) {
    super(what);
  }

  /** A reader that lists the tables again may understand it. */
  static final class Outdated extends NotPlain {
    private static final long serialVersionUID = 1;

    Outdated(String what) {
      super(what);
    }
  }

  /** A table is rewritten into a file that nobody has listed. All earlier commits can be read. */
  static final class Unlisted extends NotPlain {
    private static final long serialVersionUID = 1;

    Unlisted() {
      super("a table that was replaced twice before anyone listed its files");
    }
  }

  /** A reader that starts earlier may understand it. */
  static final class LateStart extends NotPlain {
    private static final long serialVersionUID = 1;

    LateStart(String what) {
      super(what);
    }

    /** {@code otherwise} is the failure if no start is early enough. */
    LateStart(String what, RuntimeException otherwise) {
      super(what);
      initCause(otherwise);
    }
  }
}
