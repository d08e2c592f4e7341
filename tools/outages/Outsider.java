import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.cli.node.RunConnection;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Writes rows of its own to a run's reference store thirty times a second, without waiting for the
 * last, and prints a line for each that is acknowledged. Arguments: FOLDER LINE
 */
public final class Outsider {
  /** No node of a run on one machine has a marker this high. */
  private static final long FIRST_ROW = 1_000_000;

  private static final int ROWS = 256;

  /** A client stays with a leader that answers, also while that is cut off and another leads. */
  private record Without(String node, Network all) implements Network {
    @Override
    public String self() {
      return all.self();
    }

    @Override
    public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
      return peer.equals(node)
          ? CompletableFuture.failedFuture(
              new CallException(CallException.Kind.NOT_DELIVERED, 0, peer + " is left out"))
          : all.call(peer, method, body, timeout);
    }

    @Override
    public void serve(Method method, Handler handler) {
      all.serve(method, handler);
    }
  }

  private Outsider() {}

  public static void main(String[] args) throws InterruptedException {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    Wiring wiring = Wiring.read(folder);
    Network network = RunConnection.client(folder, wiring).network();
    List<Store> stores =
        Stream.of("commit-1", "commit-2", "commit-3")
            .map(node -> wiring.hostedStore().orElseThrow().open(new Without(node, network)))
            .toList();
    for (long count = 1; !System.out.checkError(); count++) {
      Store store = stores.get((int) (count % stores.size()));
      long key = Keys.of(Keys.MARKERS, FIRST_ROW + count % ROWS);
      byte[] value = Long.toString(count).getBytes(StandardCharsets.UTF_8);
      store
          .readLatest(new long[] {key})
          .thenCompose(
              read -> {
                Transactions write = new Transactions(1);
                write.write(key, read, 0, value, value.length);
                write.end();
                return store.commit(write);
              })
          .thenAccept(
              answer -> {
                if (answer.status(0) == Commits.Status.COMMITTED) {
                  System.out.println(args[1]);
                }
              });
      Thread.sleep(33);
    }
  }
}
