import java.nio.file.Path;
import org.apache.ignite.IgniteServer;
import org.apache.ignite.InitParameters;

/** Runs the Ignite node whose folder is the first argument. With a second, it forms the cluster. */
public final class Server {
  /** By default a read of the present waits about 250 ms for idle replicas. */
  private static final String QUICK_READS =
      "ignite { system.idleSafeTimeSyncIntervalMillis = 25,"
          + " replication.idleSafeTimePropagationDurationMillis = 100 }";

  public static void main(String[] arguments) throws InterruptedException {
    Path home = Path.of(arguments[0]).toAbsolutePath();
    IgniteServer node =
        IgniteServer.start(
            home.getFileName().toString(), home.resolve("node.conf"), home.resolve("data"));
    if (arguments.length > 1) {
      form(node);
    }
    node.waitForInitAsync().join();
    System.out.println("The node has joined.");
    Thread.currentThread().join();
  }

  private static void form(IgniteServer node) throws InterruptedException {
    InitParameters cluster =
        InitParameters.builder()
            .clusterName("example")
            .metaStorageNodeNames("node-1", "node-2", "node-3")
            .clusterConfiguration(QUICK_READS)
            .build();
    for (int secondsLeft = 120; ; secondsLeft--) {
      try {
        node.initCluster(cluster);
        return;
      } catch (RuntimeException othersAreNotUpYet) {
        if (secondsLeft == 0) {
          throw othersAreNotUpYet;
        }
        Thread.sleep(1000);
      }
    }
  }
}
