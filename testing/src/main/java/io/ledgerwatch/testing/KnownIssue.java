package io.ledgerwatch.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. It counts as skipped while it fails with its own message. It
 * fails if it passes, or if it fails in any other way.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(KnownIssueCheck.class)
public @interface KnownIssue {
  /** The bug, in a few words. */
  String value();

  /** A regular expression that the failed assertion's message has, and another failure's lacks. */
  String failsWith();
}
