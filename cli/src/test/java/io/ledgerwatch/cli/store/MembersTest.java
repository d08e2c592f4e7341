package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.MemberInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MembersTest {
  private static MemberInfo member(String endpoint, String cluster, String identity) {
    return new MemberInfo(endpoint, cluster, identity, "1.0", Map.of());
  }

  @Test
  void endpointsMustBeDifferentMembersOfOneCluster() {
    List<MemberInfo> good = List.of(member("a:1", "x", "m1"), member("b:1", "x", "m2"));
    assertThat(Identities.objection(good)).isEmpty();
    assertThat(Identities.objection(List.of(good.get(0), good.get(1), member("c:1", "x", "m1"))))
        .hasValueSatisfying(text -> assertThat(text).contains("a:1 and c:1 are the same member"));
    assertThat(Identities.objection(List.of(good.get(0), member("c:1", "y", "m3"))))
        .hasValueSatisfying(text -> assertThat(text).contains("different clusters"));
  }

  @Test
  void anEndpointThatAnswersAsTwoMembersAtOnceIsABalancer() {
    MemberInfo one = member("a:1", "x", "m1");
    MemberInfo other = member("b:1", "x", "m2");

    assertThat(Identities.balancing(List.of(one, other, one, other))).isEmpty();
    assertThat(Identities.balancing(List.of(one, other, one, member("b:1", "x", "m3"))))
        .hasValueSatisfying(
            text -> assertThat(text).contains("b:1 leads to several servers (m2, and m3)"));
  }

  @Test
  void aMemberIsListedWithEachReleaseAndSettingThatItHasHad() {
    MemberRecord roster = new MemberRecord();
    MemberInfo old = new MemberInfo("a:1", "x", "m1", "Db 7", Map.of("fsync", "on", "level", "3"));
    MemberInfo upgraded =
        new MemberInfo("a:1", "x", "m1 again", "Db 8", Map.of("fsync", "off", "level", "3"));
    List.of(old, old, upgraded, upgraded).forEach(one -> roster.hear(List.of(one)));

    assertThat(roster.members())
        .containsExactly(
            new MemberInfo(
                "a:1",
                "x",
                "m1",
                "Db 7, then Db 8",
                Map.of("fsync", "on, then off", "level", "3")));
  }

  @Test
  void aThrowawayMemberInheritsNoVariableThatConfiguresADatabase() {
    Set<String> variables =
        Set.of("PATH", "ETCD_CONFIG_FILE", "ETCD_UNSUPPORTED_ARCH", "PGDATA", "MY_DB_DIR");
    assertThat(String.join(" ", MemberEnvironment.clearing("my-db", variables)))
        .isEqualTo("env -u ETCD_CONFIG_FILE -u MY_DB_DIR -u PGDATA");
    assertThat(MemberEnvironment.clearing("etcd", Set.of("PATH"))).isEmpty();
  }
}
