import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.cli.node.RunConnection;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * Writes rows of its own to a run's reference store twenty times a second, without waiting for the
 * last, and prints a line for each that is acknowledged. Arguments: FOLDER LINE
 */
public final class Outsider {
  /** No node of a run on one machine has a marker this high. */
  private static final long FIRST_ROW = 1_000_000;

  private static final int ROWS = 256;

  private Outsider() {}

  public static void main(String[] args) throws InterruptedException {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    Store store = RunConnection.client(folder, Wiring.read(folder)).openStore();
    for (long count = 1; !System.out.checkError(); count++) {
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
      Thread.sleep(50);
    }
  }
}
