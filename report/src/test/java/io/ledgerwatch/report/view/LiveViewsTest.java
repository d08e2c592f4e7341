package io.ledgerwatch.report.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.FakeRun;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.URL;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class LiveViewsTest {
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

  @Test
  void aLogGetsPlainLinesAndTheViolationOnce() {
    FakeRun run = new FakeRun(terminal(false));
    run.reporter.fault(new AppliedFault(1, "kill", List.of("log-2"), 1000, null, ""));
    run.pauses =
        List.of(
            new RunState.Pause(1000, 500, new Reason(ReasonCode.QUORUM_LOST, "No quorum."), true));
    run.second(100).second(100);
    run.findings = List.of(FakeRun.finding("a", 90L, "Torn.\033[2J", "100"));
    String explanation = Words.printable(run.second(100).latest.violations().get(0).text());
    assertThat(printed.toString(UTF_8)).contains(explanation.strip());

    run.reporter.evidence("a", "evidence/violation-1.zip", List.of());
    run.second(100).reporter.finish(List.of());

    assertThat(printed.toString(UTF_8))
        .containsOnlyOnce("\n" + explanation.strip() + "\n")
        .containsOnlyOnce("fault at 0:01: kill log-2")
        .containsOnlyOnce("paused: No quorum.")
        .contains("ledgerwatch replay 'my run/evidence/violation-1.zip'")
        .doesNotContain("\033")
        .endsWith("\n0 verified transfers/s\n");
  }

  @Test
  void aLogEndsWithTheRateOfWhatWasVerified() {
    FakeRun run = new FakeRun(terminal(false));
    run.second(100).second(100).reporter.finish(List.of());

    assertThat(printed.toString(UTF_8)).endsWith("\n100 verified transfers/s\n");
  }

  @Test
  void aTerminalGetsAPanelThatIsErasedWhole() {
    FakeRun run = new FakeRun(terminal(true));
    run.reporter.nodesDown(List.of("log-2"));
    printed.reset();
    run.second(100);
    String frame = printed.toString(UTF_8);
    assertThat(frame)
        .startsWith(
            "\033[F\033[2K".repeat((int) frame.chars().filter(c -> c == '\n').count()) + "\033[?")
        .contains("1 of 23 down: log-2", "100/s now", "follower 100");
  }

  @Test
  void aFleetsHostSpeaksOnlyForItsOwnNodesAndTellsOfWorkersThatTheLeaderDoesNotHear() {
    Report report = new FakeRun().second(100).latest;
    assertThat(Summary.progressLine(report)).endsWith("; 0 nodes down");

    ObjectNode plan = (ObjectNode) report.plan();
    plan.putObject("fleet");
    plan.putObject("harness").put("worker_nodes", 9);
    String nodes = "3 of 9 worker nodes unheard; 0 down on this host";
    assertThat(Summary.progressLine(report)).endsWith(nodes);
    assertThat(Summary.progress(report)).last().asString().endsWith(nodes);
  }

  @Test
  void metricsAreServedOnLoopback() throws IOException {
    try (MetricsServer server = new MetricsServer(0)) {
      new FakeRun(server).second(100);
      String host = InetAddress.getLoopbackAddress().getHostAddress();
      try (InputStream body = new URL("http", host, server.port(), "/metrics").openStream()) {
        assertThat(new String(body.readAllBytes(), UTF_8))
            .contains("ledgerwatch_transfers_committed_total 100.0")
            .contains("ledgerwatch_verified_version{copy=\"follower\"} 100.0");
      }
    }
  }

  private Terminal terminal(boolean live) {
    return new Terminal(new PrintStream(printed, true, UTF_8), live, Path.of("my run"));
  }
}
