package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Notebook;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.RunEpochs;
import io.ledgerwatch.harness.facts.SnapshotOnly;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Keeps the marks of the followers' checks among a node's facts. */
final class FactNotebook implements Notebook {
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final Loop loop;
  private final FactKeeper keeper;

  private volatile Facts known;

  FactNotebook(Loop loop, FactKeeper keeper) {
    this.loop = loop;
    this.keeper = keeper;
    known = keeper.facts();
    Setting setting = keeper.judge().setting();
    if (!setting.borrowers().isEmpty() || !setting.listsCommits()) {
      loop.every(PERIOD, () -> known = keeper.facts());
    }
  }

  @Override
  public Optional<Mark> mark(String follower) {
    return Optional.ofNullable(known.part(FollowerMarks.NONE).marks().get(follower));
  }

  @Override
  public boolean mayBeLeftOver(long slot) {
    return known.part(RunEpochs.NONE).mayBeLeftOver(slot);
  }

  @Override
  public boolean isVerified(TransferId transfer, String copy, long position) {
    Progress progress = known.progress();
    if (progress == null || progress.positions().getOrDefault(copy, Long.MAX_VALUE) > position) {
      return false;
    }
    Join.Floor floor = progress.join().streams().getOrDefault(transfer.stream(), Join.Floor.NEW);
    return transfer.sequence() < floor.sequence();
  }

  @Override
  public long verifiedPosition(String copy) {
    Progress progress = known.progress();
    return progress == null ? 0 : progress.positions().getOrDefault(copy, 0L);
  }

  @Override
  public void untraced(String follower, long account, long balance) {
    String text =
        "%s gave account %d a balance of %d, which is in no history that the members still have. It made that up, unless its pipeline delivered a much older row again."
            .formatted(follower, account, balance);
    object(ReasonCode.UNSETTLED_READ, text);
  }

  @Override
  public void note(String follower, Mark mark) {
    FollowerMarks one = new FollowerMarks(new TreeMap<>(Map.of(follower, mark)));
    loop.execute(() -> keeper.learn(Facts.of(one)));
  }

  @Override
  public void stranger(String follower, long slot, String receipt) {
    String text =
        "%s has \"%s\" in the row %s, which no worker of this run wrote. It made that up, unless its pipeline still delivers the rows of a run with another seed. Let the pipeline drain between runs."
            .formatted(follower, receipt, Keys.name(slot));
    object(ReasonCode.UNEXPLAINED, text);
  }

  @Override
  public void writesLost(String follower, boolean wasReplaced) {

    String collected =
        "%s dropped history before each write in it was checked. Let it keep a few minutes of history.";
    if (wasReplaced) {
      loop.execute(() -> keeper.learn(SnapshotOnly.ofFollower(follower)));
    } else {
      object(ReasonCode.HISTORY_LOST, collected.formatted(follower));
    }
  }

  private void object(ReasonCode code, String text) {
    loop.execute(() -> keeper.ruleOutPass(new Reason(code, text)));
  }
}
