package io.ledgerwatch.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.TxnRequest;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ExpiredTokenTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @Test
  void aRequestWhoseTokenHasExpiredRunsOnceAfterANewLogin() throws IOException {
    TxnRequest request = TxnRequest.getDefaultInstance();
    try (FakeEtcd etcd = new FakeEtcd();
        EtcdConnection member =
            new EtcdConnection(
                Endpoint.parse(etcd.settings(Map.of()).endpoints()).get(0),
                Optional.empty(),
                Optional.of(new Options.Login("user", "password")),
                Optional.of("first"))) {
      etcd.token = "first";
      member.call(KVGrpc.getTxnMethod(), request, MINUTE);

      etcd.token = "second";
      member.call(KVGrpc.getTxnMethod(), request, MINUTE);
      assertThat(etcd.readOnlyTransactions).hasValue(2);

      etcd.token = "third";
      List<Integer> answered = new ArrayList<>();
      member.callEach(
          KVGrpc.getTxnMethod(), List.of(request, request), (reply, i) -> answered.add(i));
      assertThat(answered).containsExactly(0, 1);
      assertThat(etcd.readOnlyTransactions).hasValue(4);
    }
  }
}
