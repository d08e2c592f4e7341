package io.ledgerwatch.audit.copy;

import io.ledgerwatch.audit.TransferId;
import java.util.Optional;

/** A notebook without its marks, for a reading in other positions than the run's. */
record Unmarked(Notebook run) implements Notebook {
  @Override
  public Optional<Mark> mark(String follower) {
    return Optional.empty();
  }

  @Override
  public boolean mayBeLeftOver(long slot) {
    return run.mayBeLeftOver(slot);
  }

  @Override
  public boolean isVerified(TransferId transfer, String copy, long position) {
    return run.isVerified(transfer, copy, position);
  }

  @Override
  public void note(String follower, Mark mark) {}

  @Override
  public void stranger(String follower, long slot, String receipt) {
    run.stranger(follower, slot, receipt);
  }

  @Override
  public void writesLost(String follower, boolean wasReplaced) {
    run.writesLost(follower, wasReplaced);
  }

  @Override
  public long verifiedPosition(String copy) {
    return run.verifiedPosition(copy);
  }

  @Override
  public void untraced(String follower, long account, long balance) {
    run.untraced(follower, account, balance);
  }
}
