package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.judge.Text;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The heartbeats of a process that gets no reply, and dies. */
public record UnheardHeartbeats(Cluster cluster) {
  /** Whether the last version is one heartbeat, whose reply has come. */
  public boolean wouldFollowAHeardOne() {
    List<Commit> log = cluster.log;
    Commit last = log.get(log.size() - 1);
    return last.writes.get(0).key() == Heartbeat.KEY
        && last.heardBy() != null
        && log.get(log.size() - 2).version < last.version;
  }

  /** Commits them on top of the last commit, or in its place. */
  public void commit(int count, boolean replacing) {
    if (replacing) {
      cluster.goBackTo(cluster.versionBefore(1), "");
    }
    Heartbeat beat = Text.heartbeat(cluster.copy(Cluster.COPIES.get(0)).value(Heartbeat.KEY));
    for (int i = 0; i < count; i++) {
      beat = beat.next(cluster.world.random().nextLong(), 0);
      String text = new String(beat.bytes(), StandardCharsets.US_ASCII);
      cluster.take(List.of(new Commit.Write(Heartbeat.KEY, text)));
      cluster.endStep();
    }
  }
}
