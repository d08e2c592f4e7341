package io.ledgerwatch.etcd;

import com.google.protobuf.Message;
import io.etcd.jetcd.api.CompactionRequest;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.LeaseGrpc;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.TxnRequest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Blanks;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs shapes and upkeep jobs. Each statement is the name of one of etcd's calls, and then its
 * request. {@link EtcdWriter} sends the spellings.
 */
final class EtcdIngredients implements IngredientSupport {
  private static final Map<String, MethodDescriptor<?, ?>> CALLS =
      new TreeMap<>(
          Stream.of(
                  KVGrpc.getServiceDescriptor(),
                  LeaseGrpc.getServiceDescriptor(),
                  MaintenanceGrpc.getServiceDescriptor())
              .flatMap(service -> service.getMethods().stream())
              .filter(call -> call.getType() == MethodDescriptor.MethodType.UNARY)
              .collect(Collectors.toMap(MethodDescriptor::getBareMethodName, call -> call)));

  private record Call(MethodDescriptor<Message, ?> method, Message request, boolean mayFail) {}

  @Override
  public void validate(StoreSettings settings) {
    SpelledRequest requests = new SpelledRequest(new KeySpace(settings.prefix()));
    for (Ingredient one : settings.ingredients()) {
      one.requireNoPicks();
      if (one.kind() == Ingredient.Kind.STATEMENT) {
        throw new IllegalArgumentException(
            "etcd has one way to read a key, and takes no statement");
      }
      if (one.kind() != Ingredient.Kind.SPELLING) {
        calls(one, requests.words(1), 1);
      } else if (requests.sample(one).getFailureCount() > 0) {
        throw new IllegalArgumentException(
            "the spelling \"%s\" has a failure branch, which would run for a refused transfer"
                .formatted(one.name()));
      }
    }
  }

  @Override
  public String release(StoreSettings settings) {
    if (settings.owned()) {
      return LocalEtcd.release(EtcdOptions.of(settings));
    }
    try (EtcdCluster cluster = EtcdCluster.of(settings)) {
      return cluster.members().get(0).health().release().orElse(EtcdCluster.LOWEST).toString();
    }
  }

  @Override
  public Session open(StoreSettings settings) {
    KeySpace keys = new KeySpace(settings.prefix());
    SpelledRequest requests = new SpelledRequest(keys);
    EtcdCluster cluster = EtcdCluster.of(settings);
    return new Session() {
      /** Each time goes to one member, as etcd's manual asks of a defragmentation. */
      @Override
      public boolean apply(Ingredient ingredient) {
        List<EtcdConnection> all = cluster.members();
        EtcdConnection member = all.get(ThreadLocalRandom.current().nextInt(all.size()));
        if (ingredient.kind() == Ingredient.Kind.SPELLING) {
          // etcd checks the whole request, and no row has this value.
          TxnRequest never =
              requests.sample(ingredient).toBuilder()
                  .addCompare(KeySpace.holds(keys.key("rehearsal"), new byte[1]))
                  .build();
          member.call(KVGrpc.getTxnMethod(), never, EtcdConnection.SLOW);
          return true;
        }
        long newest = cluster.header(member, true).getRevision();
        long pinned =
            EtcdPins.lowest(
                member
                    .call(KVGrpc.getRangeMethod(), EtcdPins.all(keys).build(), EtcdConnection.QUICK)
                    .getKvsList());
        calls(ingredient, requests.words(newest), pinned)
            .forEach(call -> send(member, call, pinned));
        return true;
      }

      @Override
      public void close() {
        cluster.close();
      }
    };
  }

  private static void send(EtcdConnection member, Call call, long pinned) {
    try {
      member.call(call.method, call.request, EtcdConnection.SLOW);
    } catch (StoreException e) {
      // Whoever moves a pin may compact up to it first, and with a short history always does.
      boolean doneAlready =
          call.request instanceof CompactionRequest compaction
              && compaction.getRevision() == pinned
              && EtcdConnection.code(e) == Status.Code.OUT_OF_RANGE;
      if (!call.mayFail && !doneAlready) {
        throw e;
      }
    }
  }

  private static List<Call> calls(Ingredient job, Map<String, String> words, long pinned) {
    words.put("pinned", Long.toString(pinned));
    return Blanks.fill(job, words).stream().map(statement -> call(job, statement)).toList();
  }

  @SuppressWarnings("unchecked") // Every request of etcd's is a message.
  private static Call call(Ingredient job, String statement) {
    String[] parts = (Ingredient.text(statement).strip() + " ").split("\\s", 2);
    var method = (MethodDescriptor<Message, ?>) CALLS.get(parts[0]);
    if (method == null) {
      throw new IllegalArgumentException(
          "the ingredient \"%s\" names the unknown call %s; there are: %s"
              .formatted(job.name(), parts[0], String.join(", ", CALLS.keySet())));
    }
    var marshaller = (MethodDescriptor.PrototypeMarshaller<Message>) method.getRequestMarshaller();
    Message.Builder empty = Objects.requireNonNull(marshaller.getMessagePrototype()).toBuilder();
    return new Call(
        method, SpelledRequest.parse(job, parts[1], empty).build(), Ingredient.mayFail(statement));
  }
}
