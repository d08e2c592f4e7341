package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.cli.fault.HostProbe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViaTest {
  private static Plan plan(String prefix, String more) {
    String text =
        "store.kind='etcd'\nstore.endpoints=['a:1','b:1','c:1']\nstore.commands.via='%s'\n%s";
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
}
