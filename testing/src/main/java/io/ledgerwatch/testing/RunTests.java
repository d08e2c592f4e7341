package io.ledgerwatch.testing;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs the tests whose unique ids are the lines of one file, and writes a line for each to another:
 * its outcome, its id and the start of its reason, with tabs between them. The last line is {@code
 * end}.
 */
public final class RunTests implements TestExecutionListener {
  private final PrintWriter results;

  private RunTests(PrintWriter results) {
    this.results = results;
  }

  public static void main(String[] arguments) throws IOException {
    try (PrintWriter results = new PrintWriter(Files.newBufferedWriter(Path.of(arguments[1])))) {
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(
                      Files.readAllLines(Path.of(arguments[0])).stream()
                          .map(DiscoverySelectors::selectUniqueId)
                          .toList())
                  .build(),
              new RunTests(results));
      results.println("end");
    }
    // A thread that a test has left behind must not hold up the suite.
    System.exit(0);
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    write("aborted", test, reason);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    String reason =
        FailureText.brokenFirst(result.getThrowable().map(Throwable::getMessage).orElse(""));
    if (result.getStatus() == TestExecutionResult.Status.FAILED) {
      System.out.println("FAILED " + test.getUniqueId() + "\n" + reason + "\n");
      reason = String.join(" ", reason.lines().limit(4).map(String::strip).toList());
      result.getThrowable().ifPresent(failure -> failure.printStackTrace(System.out));
    }
    if (test.isTest() || result.getStatus() != TestExecutionResult.Status.SUCCESSFUL) {
      write(result.getStatus().name().toLowerCase(Locale.ROOT), test, reason);
    }
  }

  private synchronized void write(String outcome, TestIdentifier test, String reason) {
    results.println(
        String.join(
            "\t", outcome, test.getUniqueId(), reason.strip().lines().findFirst().orElse("")));
    results.flush();
  }
}
