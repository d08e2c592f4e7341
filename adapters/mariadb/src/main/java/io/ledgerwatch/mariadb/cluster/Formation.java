package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.LocalCluster.Member;
import io.ledgerwatch.mariadb.server.MariaServer;
import java.util.List;

/** What differs between the kinds of throwaway cluster. Making one lays it out. */
interface Formation {
  int MEMBERS = 3;
  String HOST = "127.0.0.1:";

  List<Member> members();

  /** Where a member listens, if the harness may go there round its relay. */
  default String directEndpoint(Member member) {
    return member.endpoint();
  }

  /** Writes {@code login.sql}, and any other file with a secret that the members' script reads. */
  void makeKeys(String password);

  List<String> confinement();

  /** {@code servers} are the members as the run's login reaches them. */
  ClusterOperator operator(List<MariaServer> servers);

  /** Closes any connections that its operator keeps. */
  default void disconnect() {}
}
