package io.ledgerwatch.etcd;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.etcd.jetcd.api.AuthGrpc;
import io.etcd.jetcd.api.AuthenticateRequest;
import io.etcd.jetcd.api.AuthenticateResponse;
import io.etcd.jetcd.api.CompactionRequest;
import io.etcd.jetcd.api.CompactionResponse;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Answers as releases do that Debian 12 lacks: it denies compaction, and tells its quota in its
 * status. It stores nothing, and always has one pin.
 */
final class FakeEtcd implements AutoCloseable {
  static final long QUOTA = 100 << 20;
  static final long FAILING_ACCOUNT = 500;
  static final long SILENT_ACCOUNT = 501;

  final AtomicInteger readOnlyTransactions = new AtomicInteger();
  final AtomicInteger writes = new AtomicInteger();
  volatile String release = "3.6.9";
  volatile long usedBytes = 1;
  volatile boolean tellsQuota = true;
  volatile boolean tellsStatus = true;
  volatile boolean noSpace;
  volatile boolean frozen;
  volatile Status compaction = Status.PERMISSION_DENIED;

  /** Whether another member answers the reads of a range of rows, as behind a balancer. */
  volatile boolean balances;

  /** A request that carries another token is refused. */
  volatile String token = "";

  private final Server server;

  FakeEtcd() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new Rows())
            .addService(new Maintenance())
            .addService(new Logins())
            .intercept(new Tokens())
            .build()
            .start();
  }

  StoreSettings settings(Map<String, String> options) {
    return new StoreSettings(List.of("127.0.0.1:" + server.getPort()), "bank/", false, options);
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  private static <R> void answer(StreamObserver<R> out, R reply) {
    out.onNext(reply);
    out.onCompleted();
  }

  private final class Logins extends AuthGrpc.AuthImplBase {
    @Override
    public void authenticate(
        AuthenticateRequest request, StreamObserver<AuthenticateResponse> out) {
      answer(out, AuthenticateResponse.newBuilder().setToken(token).build());
    }
  }

  private final class Tokens implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      String sent = headers.get(Metadata.Key.of("token", Metadata.ASCII_STRING_MARSHALLER));
      if (sent == null || sent.equals(token)) {
        return next.startCall(call, headers);
      }
      call.close(Status.UNAUTHENTICATED, new Metadata());
      return new ServerCall.Listener<>() {};
    }
  }

  private final class Rows extends KVGrpc.KVImplBase {
    @Override
    public void range(RangeRequest request, StreamObserver<RangeResponse> out) {
      if (frozen) {
        return;
      }
      RangeResponse.Builder reply = RangeResponse.newBuilder();
      if (balances) {
        reply
            .getHeaderBuilder()
            .setRevision(1)
            .setMemberId(request.getRangeEnd().isEmpty() ? 1 : 2);
      }
      if (request.getKey().toStringUtf8().equals("bank/pin/")) {
        reply.addKvs(KeyValue.newBuilder().setValue(ByteString.copyFromUtf8("500000 99999999999")));
      }
      answer(out, reply.build());
    }

    @Override
    public void txn(TxnRequest request, StreamObserver<TxnResponse> out) {
      if (request.getCompareList().stream().anyMatch(compare -> compare.getKey().isEmpty())) {
        out.onError(Status.INVALID_ARGUMENT.asException());
        return;
      }
      boolean reads = request.getSuccessList().stream().allMatch(RequestOp::hasRequestRange);
      (reads ? readOnlyTransactions : writes).incrementAndGet();
      if (noSpace && !reads) {
        out.onError(Status.RESOURCE_EXHAUSTED.asException());
        return;
      }
      String key =
          request.getCompareCount() == 0 ? "" : request.getCompare(0).getKey().toStringUtf8();
      if (key.endsWith(Keys.name(FAILING_ACCOUNT))) {
        out.onError(Status.UNAVAILABLE.asException());
        return;
      }
      if (key.endsWith(Keys.name(SILENT_ACCOUNT))) {
        return;
      }
      TxnResponse.Builder reply = TxnResponse.newBuilder().setSucceeded(true);
      request.getSuccessList().forEach(step -> reply.addResponsesBuilder());
      answer(out, reply.build());
    }

    @Override
    public void compact(CompactionRequest request, StreamObserver<CompactionResponse> out) {
      out.onError(compaction.asException());
    }
  }

  private final class Maintenance extends MaintenanceGrpc.MaintenanceImplBase {
    @Override
    public void status(StatusRequest request, StreamObserver<StatusResponse> out) {
      if (!tellsStatus) {
        out.onError(Status.PERMISSION_DENIED.asException());
        return;
      }
      StatusResponse.Builder reply =
          StatusResponse.newBuilder().setVersion(release).setDbSizeInUse(usedBytes);
      if (tellsQuota) {
        reply.setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(12, UnknownFieldSet.Field.newBuilder().addVarint(QUOTA).build())
                .build());
      }
      if (noSpace) {
        reply.addErrors("memberID:1 alarm:NOSPACE ");
      }
      answer(out, reply.build());
    }
  }
}
