package io.ledgerwatch.etcd;

import io.etcd.jetcd.api.ClusterGrpc;
import io.etcd.jetcd.api.Member;
import io.etcd.jetcd.api.MemberAddRequest;
import io.etcd.jetcd.api.MemberListRequest;
import io.etcd.jetcd.api.MemberRemoveRequest;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import java.util.Optional;

/**
 * Makes room for a member that lost its disk. It has forgotten its votes, so it must not come back
 * under its old identity.
 */
final class Replacement {
  private Replacement() {}

  /** Takes the next steps, and is safe to repeat after it throws. */
  static void prepare(EtcdCluster cluster, String peerUrl) {
    EtcdConnection peer =
        Pool.askEach(cluster.members(), member -> cluster.header(member, true)).keySet().stream()
            .findFirst()
            .map(cluster.members()::get)
            .orElseThrow(
                () ->
                    new StoreException(
                        StoreException.Kind.UNAVAILABLE, "the others have no quorum"));
    Optional<Member> known =
        peer
            .call(
                ClusterGrpc.getMemberListMethod(),
                MemberListRequest.getDefaultInstance(),
                EtcdConnection.QUICK)
            .getMembersList()
            .stream()
            .filter(member -> member.getPeerURLsList().contains(peerUrl))
            .findFirst();
    // A member that was added has no name until it starts.
    if (known.filter(member -> member.getName().isEmpty()).isPresent()) {
      return;
    }
    known.ifPresent(
        old ->
            peer.call(
                ClusterGrpc.getMemberRemoveMethod(),
                MemberRemoveRequest.newBuilder().setID(old.getID()).build(),
                EtcdConnection.SLOW));
    peer.call(
        ClusterGrpc.getMemberAddMethod(),
        MemberAddRequest.newBuilder().addPeerURLs(peerUrl).build(),
        EtcdConnection.SLOW);
  }
}
