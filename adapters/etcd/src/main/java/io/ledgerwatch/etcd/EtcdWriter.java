package io.ledgerwatch.etcd;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.SpelledTransfer;
import io.ledgerwatch.api.kit.Spellings;
import io.ledgerwatch.api.kit.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes and linearizable reads to one member, until it fails or falls silent, and another
 * answers.
 */
final class EtcdWriter implements Writer {
  /** etcd allows 128 operations in a transaction by default, nested ones included. */
  static final int MAX_NAMES = 100;

  /** Waking a thread for each transaction took more CPU than sending it. */
  private static final int TOGETHER = 16;

  /** The others elect a leader long before a call to a frozen one times out. */
  private static final long SILENT_NANOS = Duration.ofMillis(300).toNanos();

  private final List<EtcdConnection> connections;
  private final KeySpace keys;
  private final Space space;
  private final Spellings spellings;
  private final Pool probes;
  private final Set<EtcdConnection> probing = ConcurrentHashMap.newKeySet();

  /** When the current member was first asked since its last answer. */
  private final AtomicReference<@Nullable Long> unansweredSince = new AtomicReference<>();

  private volatile EtcdConnection current;

  /** That of a recent read. */
  private volatile long revision = 1;

  EtcdWriter(List<EtcdConnection> connections, KeySpace keys, StoreSettings settings) {
    spellings = new Spellings(settings.ingredients());
    space = new Space(connections, EtcdOptions.of(settings));
    this.connections = connections;
    this.keys = keys;
    probes = new Pool("probe", connections.size(), EtcdConnection.QUICK);
    current = connections.get(0);
  }

  @Override
  public int maxNames() {
    return MAX_NAMES;
  }

  @Override
  public void readLatest(List<String> names, LatestRows into) {
    List<RangeRequest> reads = keys.reads(names, RangeRequest.newBuilder());
    onMember(
        member -> {
          for (RangeResponse reply : member.read(reads)) {
            List<KeyValue> found = reply.getKvsList();
            long revision = found.isEmpty() ? 0 : found.get(0).getModRevision();
            into.add(found.isEmpty() ? null : found.get(0).getValue().toByteArray(), 0, revision);
            into.sources().add(connections.indexOf(member));
            into.readAt().add(reply.getHeader().getRevision());
            this.revision = reply.getHeader().getRevision();
          }
          return into;
        });
  }

  @Override
  public void commit(Transactions batch, int transaction, Commits into) {
    commit(batch, transaction, transaction + 1, into);
  }

  @Override
  public void commit(Transactions batch, int from, int to, Commits into) {
    if (space.objection().isPresent()) {
      IntStream.range(from, to).forEach(each -> into.set(each, Commits.Status.REFUSED, 0));
      return;
    }
    Optional<SpelledTransfer> spelled = spellings.transferOf(batch, from);
    if (to == from + 1 && spelled.isPresent()) {
      spellings.use(
          spelled.get(),
          spelling -> {
            TxnRequest request = new SpelledRequest(keys).transfer(spelling, batch, from, revision);
            return onMember(member -> sendSpelled(member, request, from, into));
          });
      return;
    }
    List<TxnRequest> requests =
        IntStream.range(from, to).mapToObj(each -> request(batch, each)).toList();
    onMember(
        member -> {
          IntStream.range(from, to).forEach(each -> into.sentTo(each, connections.indexOf(member)));
          member.callEach(
              KVGrpc.getTxnMethod(), requests, (reply, i) -> note(reply, from + i, into));
          return into;
        });
  }

  @Override
  public int together() {
    return spellings.isEmpty() ? TOGETHER : 1;
  }

  @Override
  public Map<String, Count> spellingCounts() {
    return spellings.counts();
  }

  /** A transaction is all or nothing, so one that names a compacted revision has had no effect. */
  private Count sendSpelled(
      EtcdConnection member, TxnRequest request, int transaction, Commits into) {
    into.sentTo(transaction, connections.indexOf(member));
    try {
      TxnResponse reply = member.call(KVGrpc.getTxnMethod(), request, EtcdConnection.QUICK);
      note(reply, transaction, into);
      return reply.getSucceeded() ? Count.WORKED : Count.failure("");
    } catch (StoreException e) {
      if (EtcdConnection.code(e) != Status.Code.OUT_OF_RANGE) {
        throw e;
      }
      into.set(transaction, Commits.Status.REFUSED, 0);
      return Count.failure(String.valueOf(e.getMessage()));
    }
  }

  private static void note(TxnResponse reply, int transaction, Commits into) {
    into.set(
        transaction,
        reply.getSucceeded() ? Commits.Status.COMMITTED : Commits.Status.REFUSED,
        reply.getSucceeded() ? reply.getHeader().getRevision() : 0);
  }

  private TxnRequest request(Transactions batch, int transaction) {
    TxnRequest.Builder request = TxnRequest.newBuilder();
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      ByteString key = keys.key(Keys.name(batch.keys().get(i)));
      request.addCompare(KeySpace.holds(key, batch.expected().get(i)));
      if (batch.isRead(i)) {
        continue;
      }
      byte[] value = batch.values().get(i);
      if (value == null) {
        request.addSuccessBuilder().getRequestDeleteRangeBuilder().setKey(key);
      } else {
        request.addSuccess(KeySpace.put(key, ByteString.copyFrom(value)));
      }
    }
    return request.build();
  }

  @Override
  public void fill(List<String> names, byte[] value) {
    requireRoom();
    onMember(
        member ->
            member
                .txnLimit()
                .inParts(
                    names,
                    parts ->
                        parts.stream()
                            .map(
                                part ->
                                    member.call(
                                        KVGrpc.getTxnMethod(),
                                        filling(part, value),
                                        EtcdConnection.SLOW))
                            .toList()));
  }

  private TxnRequest filling(List<String> names, byte[] value) {
    TxnRequest.Builder request = TxnRequest.newBuilder();
    for (String name : names) {
      request
          .addSuccessBuilder()
          .getRequestTxnBuilder()
          .addCompare(KeySpace.holds(keys.key(name), null))
          .addSuccess(KeySpace.put(keys.key(name), ByteString.copyFrom(value)));
    }
    return request.build();
  }

  TxnResponse transact(TxnRequest request) {
    return call(KVGrpc.getTxnMethod(), request, EtcdConnection.QUICK);
  }

  Space space() {
    return space;
  }

  void requireRoom() {
    Optional<String> objection = space.objection();
    if (objection.isPresent()) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "nothing is written, as " + objection.get());
    }
  }

  <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration limit) {
    return onMember(member -> member.call(method, request, limit));
  }

  private <R> R onMember(Function<EtcdConnection, R> call) {
    EtcdConnection chosen = current;
    if (chosen.isDown()) {
      chosen = connections.stream().filter(member -> !member.isDown()).findFirst().orElse(chosen);
      current = chosen;
    }
    long now = System.nanoTime();
    Long since = unansweredSince.compareAndExchange(null, now);
    if (since != null && now - since > SILENT_NANOS) {
      findAnother();
    }
    try {
      R answer = call.apply(chosen);
      if (chosen.equals(current)) {
        unansweredSince.set(null);
      }
      return answer;
    } catch (StoreException e) {
      if (chosen.equals(current)) {
        unansweredSince.compareAndSet(null, now);
        findAnother();
      }
      throw e;
    }
  }

  @Override
  public void close() {
    space.close();
    probes.close();
    connections.forEach(EtcdConnection::close);
  }

  /**
   * Moves to the first member that answers a linearizable read, which takes a quorum. Trying them
   * in turn would come back to the silent one whenever an election fails the others.
   */
  private void findAnother() {
    RangeRequest probe = RangeRequest.newBuilder().setKey(keys.key("")).build();
    for (EtcdConnection member : connections) {
      if (probing.add(member)) {
        probes
            .run(
                () -> {
                  member.call(KVGrpc.getRangeMethod(), probe, EtcdConnection.QUICK);
                  if (unansweredSince.getAndSet(null) != null) {
                    current = member;
                  }
                })
            .whenComplete((done, failure) -> probing.remove(member));
      }
    }
  }
}
