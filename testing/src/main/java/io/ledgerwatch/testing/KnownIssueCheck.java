package io.ledgerwatch.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Holds a test against its {@link KnownIssue}. */
final class KnownIssueCheck implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    KnownIssue issue = call.getExecutable().getAnnotation(KnownIssue.class);
    check(issue.value(), issue.failsWith(), test::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  static void check(String bug, String failsWith, Executable test) throws Throwable {
    try {
      test.execute();
    } catch (AssertionError failure) {
      if (Pattern.compile(failsWith, Pattern.DOTALL)
          .matcher(String.valueOf(failure.getMessage()))
          .find()) {
        throw new TestAbortedException("known issue: " + bug, failure);
      }
      throw new AssertionError("it failed, but not with /" + failsWith + "/", failure);
    }
    throw new AssertionError("it passes, so this is no known issue any more: " + bug);
  }
}
