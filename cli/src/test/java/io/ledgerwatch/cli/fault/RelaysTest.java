package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.node.NetworkFault;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Effect;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This process is a worker. The member echoes each line, and prints it too. */
class RelaysTest {
  private static final String ECHO =
      """
      use IO::Socket::INET; $| = 1;
      my $server = IO::Socket::INET->new(LocalAddr => "127.0.0.1:$ARGV[0]", Listen => 1, Reuse => 1);
      print "up\\n";
      my $caller = $server->accept;
      while (<$caller>) { print; print $caller $_ }
      """;

  @TempDir Path dir;
  private final Ports ports = new Ports();
  private final int port = ports.getAsInt();
  private RunFolder folder;
  private Process member;
  private Relays relays;
  private Socket socket;
  private BufferedReader echoes;
  private BufferedReader heard;

  @BeforeEach
  void start() throws IOException {
    folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    member = new ProcessBuilder("perl", "-e", ECHO, Integer.toString(port)).start();
    heard = member.inputReader(StandardCharsets.UTF_8);
    assertThat(heard.readLine()).isEqualTo("up");
    Files.writeString(
        folder.nodesFile(),
        """
        [{"name": "worker-1", "side": "harness", "pid": %d},
         {"name": "member-1", "side": "store", "pid": %d}]
        """
            .formatted(ProcessHandle.current().pid(), member.pid()));
  }

  @AfterEach
  void stop() throws IOException {
    socket.close();
    relays.close();
    member.destroyForcibly();
    ports.close();
  }

  private void connect(NetworkFault cut) throws IOException {
    RunFolder.replace(folder.cuts(), NetworkFault.format(List.of(cut)));
    relays = new Relays(folder, ports);
    socket = new Socket(InetAddress.getLoopbackAddress(), relays.front(port));
    echoes =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
  }

  private void send(String line) throws IOException {
    socket.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private void assertSilentUntilHealed(BufferedReader reader) throws IOException {
    await().during(Duration.ofMillis(300)).until(() -> !reader.ready());
    RunFolder.replace(folder.cuts(), "");
    assertThat(reader.readLine()).isEqualTo("hello");
  }

  @Test
  void aMemberWhoseOutboundTrafficIsCutStillHears() throws IOException {
    connect(new NetworkFault(List.of("member-1"), Effect.OUTBOUND, 0));
    send("hello");
    assertThat(heard.readLine()).isEqualTo("hello");
    assertSilentUntilHealed(echoes);
  }

  @Test
  void aMemberWhoseInboundTrafficIsCutHearsNothing() throws IOException {
    connect(new NetworkFault(List.of("member-1"), Effect.INBOUND, 0));
    send("hello");
    assertSilentUntilHealed(heard);
  }

  @Test
  void aLauncherIsNeverCutOff() throws IOException {
    String nodes = "[{\"name\": \"member-1\", \"side\": \"store\", \"pid\": %d}]";
    Files.writeString(folder.nodesFile(), nodes.formatted(member.pid()));
    connect(new NetworkFault(List.of("member-1"), Effect.OUTBOUND, 0));
    socket.setSoTimeout(20_000);
    send("hello");
    assertThat(echoes.readLine()).isEqualTo("hello");
  }

  @Test
  void aSlowMemberIsLateBothWaysAndInOrder() throws IOException {
    connect(new NetworkFault(List.of("member-1"), Effect.NETWORK, 200));
    long start = System.nanoTime();
    send("first");
    send("second");
    assertThat(echoes.readLine()).isEqualTo("first");
    assertThat(Duration.ofNanos(System.nanoTime() - start))
        .isGreaterThanOrEqualTo(Duration.ofMillis(400));
    assertThat(echoes.readLine()).isEqualTo("second");
  }
}
