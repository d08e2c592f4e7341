package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.testing.Link;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TwoServersIT {
  @TempDir Path oneDir;
  @TempDir Path otherDir;

  @Test
  void aSecondServerThatAnswersOnlyScansIsNoticed() throws IOException {
    try (Mongod one = new Mongod(oneDir);
        Mongod other = new Mongod(otherDir);
        Link link = new Link(one.settings.endpoints().get(0));
        Client client =
            Client.toMembers(one.settings.at(List.of(link.endpoint())), Client.SLOW).get(0)) {
      MongoMember member = new MongoMember(client);
      assertThat(member.state().mayGoBack()).isFalse();

      link.leadTo(other.settings.endpoints().get(0));
      client.patient().find(Documents.between("", null), 1, Client.readConcern("local"));

      assertThat(member.state().mayGoBack()).as("two servers took turns").isTrue();
    }
  }

  @Test
  void aHiddenMemberIsInACopyUnlessThePlanLeavesItOut() throws IOException {
    try (Mongod primary = new Mongod(oneDir);
        Mongod hidden = Mongod.inNoSetYet(otherDir)) {
      String address = hidden.settings.endpoints().get(0);
      ShardLayout.Shard shard = hide(primary, address, 0);
      Retry.within(
          Duration.ofMinutes(2),
          "no secondary",
          new ShardMember(hidden.client, new SeenChanges(0))::newest);

      ShardLayout.Shard whole = HiddenMembers.addTo(shard, primary.settings);
      ShardLayout layout = new ShardLayout(List.of(whole), List.of());
      assertThat(IntStream.range(0, layout.copies()).mapToObj(layout::copy))
          .containsExactly(shard.members(), List.of(address));
      HiddenMembers.requireAudited(whole, primary.settings, primary.client);
      assertThat(HiddenMembers.warnings(primary.settings)).isEmpty();

      hide(primary, address, 3600);
      expectRefusalUnlessLeftOut(primary, shard, address, "is delayed");
    }
  }

  @Test
  void soIsOneThatIsDownAtTheStart() throws IOException {
    try (Mongod primary = new Mongod(oneDir);
        Ports ports = new Ports()) {
      String down = "127.0.0.1:" + ports.getAsInt();

      ShardLayout.Shard shard = hide(primary, down, 0);

      assertThat(HiddenMembers.addTo(shard, primary.settings).audited())
          .as("the audited members")
          .contains(down);
      expectRefusalUnlessLeftOut(primary, shard, down, "cannot be read");
    }
  }

  private static void expectRefusalUnlessLeftOut(
      Mongod primary, ShardLayout.Shard shard, String hidden, String cause) {
    ShardLayout.Shard whole = HiddenMembers.addTo(shard, primary.settings);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> HiddenMembers.requireAudited(whole, primary.settings, primary.client))
        .withMessageContainingAll(hidden, cause, "store.options.unaudited");

    StoreSettings without =
        new StoreSettings(
            primary.settings.endpoints(), "test/", false, Map.of("unaudited", "a:1, " + hidden));
    assertThat(HiddenMembers.addTo(shard, without)).isEqualTo(shard);
    HiddenMembers.requireAudited(shard, without, primary.client);
    assertThat(HiddenMembers.warnings(without))
        .satisfiesExactly(
            ofNoShardYet -> assertThat(ofNoShardYet).contains("a:1 is not audited"),
            own -> assertThat(own).contains(hidden + " is not audited"));
  }

  /** Gives the set a hidden member, and returns the shard as its routers would list it. */
  private static ShardLayout.Shard hide(Mongod primary, String address, int delaySeconds) {
    String listed = ReplicaSet.ask(primary.client, "hello").getString("me").getValue();
    primary.run(
        Client.ADMIN,
        """
        {replSetReconfig: {_id: 'one', version: 1, members: [{_id: 0, host: '%s'},
          {_id: 1, host: '%s', hidden: true, priority: 0, votes: 0, secondaryDelaySecs: %d}]}, force: true}"""
            .formatted(listed, address, delaySeconds));
    return new ShardLayout.Shard("one", List.of(listed));
  }
}
