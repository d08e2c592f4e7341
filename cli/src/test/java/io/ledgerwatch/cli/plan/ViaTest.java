package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.cli.fault.HostProbe;
import io.ledgerwatch.cli.fault.Hosts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViaTest {
  private static Plan plan(String prefix, String more) {
    String text =
        "store.kind='etcd'\nstore.endpoints=['127.0.0.1:1','127.0.0.2:1','127.0.0.3:1']\nstore.commands.via='%s'\n%s";
    return PlanFile.of("plan", text.formatted(prefix, more.replace(';', '\n'))).plan();
  }

  @Test
  void aTeamsOwnCommandReplacesAllBuiltInOnesThatShareItsUndo() {
    Plan.Store store =
        plan("ssh db", "store.commands.start='up';store.commands.partition='mine'").store();

    assertThat(store.commands())
        .containsKeys("kill", "restart", "pause", "resume", "packet-loss")
        .doesNotContainKeys("heal", "isolate", "wipe", "via", "start")
        .containsEntry("partition", "mine");
  }

  @Test
  void aPlanIsWrittenBackWithItsPrefixAndWithoutTheBuiltInCommands() {
    Plan plan =
        plan("ssh db", "store.commands.start='up';store.host={other_ports=[8008],data='/d/$2'}");

    String written = Plan.toToml(plan.toTree());

    assertThat(written).doesNotContain("nft");
    assertThat(PlanFile.of("again", written).plan().store()).isEqualTo(plan.store());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "faults=[{at='1s',action='kill',target='member-1'}] | needs store.commands.start",
        "store.commands.start='up';store.host.data='/d';faults=[{at='1s',action='wipe',target='member-1'}] | may_destroy_data = true",
        "faults=[{at='1s',action='packet-loss',target='worker'}] | is for the store's members",
        "faults=[{at='1s',action='isolate',shape='ring',target='member'}] | a ring needs four",
        "store.host.data='d' | an absolute path",
        "store.host.other_ports=['x'] | a list of ports"
      })
  void aPlanThatCannotWorkIsRefusedWithTheCause(String more, String cause) {
    assertThatThrownBy(() -> plan("ssh db", more))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource({"false, ended with status 1", "true, passes its input on"})
  void aPrefixThatReachesNoHostIsRefusedBeforeTheLoad(String prefix, String cause) {
    Plan plan = plan(prefix, "faults=[{at='1s',action='pause',target='member-2'}]");

    assertThatThrownBy(() -> HostProbe.check(plan))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll("member-2", cause);
  }

  @Test
  void whatAFailingPrefixPrintsGoesOnlyToAPrivateFile() throws IOException {
    Plan plan = plan("echo token $((6 * 7 * 1001)); exit 9; :", "");

    String lack = HostProbe.ofEachMember(plan).get(0).summary().get(0);

    assertThat(lack).contains("status 9").doesNotContain("token");
    Path log = Path.of(lack.substring(lack.indexOf("see ") + 4));
    assertThat(log).hasContent("token 42042");
    assertThat(Files.getPosixFilePermissions(log)).allMatch(one -> one.name().startsWith("OWNER"));
  }

  @Test
  void aPrefixThatLeadsToOneServerForEveryMemberIsRefused() {
    Plan plan =
        plan(
            "echo member etcd; echo socket boot 7; :",
            "faults=[{at='1s',action='pause',target='member-2'}]");

    assertThatThrownBy(() -> HostProbe.check(plan))
        .hasMessageContaining("the same one for member-1");
  }

  /** Each stand-in host lists the calls to one port of this machine, as if a tunnel ended there. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void behindTunnelsAPrefixThatSwapsTwoMembersIsRefused(
      int first, boolean usable, @TempDir Path dir) throws IOException {
    assumeTrue(Files.exists(Path.of("/proc/net/tcp")), "it reads Linux's list of connections");
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket one = new ServerSocket(0, 99, loopback);
        ServerSocket two = new ServerSocket(0, 99, loopback)) {
      List<Integer> ports = List.of(one.getLocalPort(), two.getLocalPort());
      Path host =
          Files.writeString(
              dir.resolve("host"),
              """
              cat >/dev/null; echo member etcd; echo unplaced
              [ $1 = 1 ] && port=%04X || port=%04X
              cat /proc/net/tcp* | awk -v port=:$port '$4 == "01" && index($3, port) { print "caller", $2 }'
              """
                  .formatted(ports.get(first), ports.get(1 - first)));
      String plan =
          "store={kind='etcd',endpoints=['127.0.0.1:%d','127.0.0.1:%d'],commands={via='sh %s $2'}}"
              .formatted(ports.get(0), ports.get(1), host);

      assertThat(HostProbe.ofEachMember(PlanFile.of("plan", plan).plan()))
          .extracting(HostProbe::isUsable)
          .containsExactly(usable, usable);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "test $2 != 2 -a, 1"})
  void aSweepVouchesOnlyForTheHostsThatItHasSeen(String prefix, int doubts) {
    List<String> said = new ArrayList<>();

    assertThat(Hosts.sweep(plan(prefix, "").store(), said::add)).isEqualTo(doubts == 0);
    assertThat(said).hasSize(doubts).allMatch(line -> line.contains("in force on member-2"));
  }
}
