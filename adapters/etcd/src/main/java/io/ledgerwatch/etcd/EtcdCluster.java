package io.ledgerwatch.etcd;

import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.ResponseHeader;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Release;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** The connections to a plan's endpoints, and what the members say of themselves. */
record EtcdCluster(StoreSettings settings, List<EtcdConnection> members) implements AutoCloseable {
  static final Release LOWEST = new Release(3, 4, 0);

  /** Connects only once it is used. */
  static EtcdCluster of(StoreSettings settings) {
    Options options = EtcdOptions.of(settings).all();
    // A throwaway cluster knows its clients by their certificate, and has no users, whatever the
    // environment holds for another.
    Optional<Options> credentials = settings.owned() ? Optional.empty() : Optional.of(options);
    Optional<Options.Login> login = credentials.flatMap(Options::login);
    Optional<String> token =
        credentials
            .flatMap(given -> given.file(EtcdOptions.TOKEN_FILE))
            .map(String::strip)
            .filter(text -> !text.isEmpty());
    Optional<ClientTls> tls = ClientTls.of(options);
    return new EtcdCluster(
        settings,
        Endpoint.parse(settings.endpoints()).stream()
            .map(endpoint -> new EtcdConnection(endpoint, tls, login, token))
            .toList());
  }

  /** Those that answer. Refuses a release that is too old. */
  List<MemberInfo> describe() {
    long deadline = System.nanoTime() + EtcdConnection.SLOW.toNanos();
    members.forEach(EtcdConnection::connect);
    members.forEach(member -> member.awaitConnected(deadline));
    return List.copyOf(Pool.askEach(members, this::describe).values());
  }

  /** A deposed leader may not know it yet, so the latest term counts. */
  OptionalInt leader() {
    return Pool.askEach(members, EtcdConnection::leadingTerm).entrySet().stream()
        .filter(member -> member.getValue().isPresent())
        .max(Comparator.comparingLong(member -> member.getValue().getAsLong()))
        .map(member -> OptionalInt.of(member.getKey()))
        .orElse(OptionalInt.empty());
  }

  /** The header of a reply, which names the member and its cluster. */
  ResponseHeader header(EtcdConnection member, boolean withQuorum) {
    RangeRequest probe =
        RangeRequest.newBuilder()
            .setKey(new KeySpace(settings.prefix()).key(""))
            .setSerializable(!withQuorum)
            .build();
    return member.call(KVGrpc.getRangeMethod(), probe, EtcdConnection.QUICK).getHeader();
  }

  @Override
  public void close() {
    members.forEach(EtcdConnection::close);
  }

  private MemberInfo describe(EtcdConnection member) {
    Health health = member.health();
    health.release().ifPresent(release -> release.require(LOWEST, member.toString()));
    ResponseHeader header = header(member, false);
    return new MemberInfo(
        settings.endpoints().get(members.indexOf(member)),
        Long.toHexString(header.getClusterId()),
        Long.toHexString(header.getMemberId()),
        "etcd" + health.release().map(release -> " " + release).orElse(""),
        health.quotaBytes().isEmpty()
            ? Map.of()
            : Map.of("quota-backend-bytes", Long.toString(health.quotaBytes().getAsLong())));
  }
}
