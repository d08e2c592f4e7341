package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Gives a worker node's commits to the {@link OrderedReads} of each member that needs them. */
final class OrderChecks {
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** With more worker nodes than this, each reads less often. */
  private static final int NODES_AT_FULL_PACE = 6;

  private static final int SAMPLE = 4;

  private final Loop loop;
  private final boolean everySlot;
  private final List<OrderedReads> members = new ArrayList<>();

  OrderChecks(RunSpec spec, Loop loop, Store store, IntFunction<Suspects> suspects) {
    this.loop = loop;
    everySlot = new Slices(spec, false).areWhole();
    for (int i = 0; i < store.copies().size(); i++) {
      CopyCalls copy = new CopyCalls(store, store.copies().get(i));
      CopyKind kind = store.kind(copy.copy());
      if (kind.atomic() && !kind.downstream() && !copy.hasOwnPast()) {
        members.add(new OrderedReads(copy, loop, suspects.apply(i)));
      }
    }
    Duration period =
        PERIOD.multipliedBy((spec.workerNodes().size() - 1L) / NODES_AT_FULL_PACE + 1);
    members.forEach(member -> loop.every(period, member::tick));
  }

  void answered(Transactions batch, Commits answers, long sentAt) {
    if (members.isEmpty()) {
      return;
    }
    Longs slots = new Longs(SAMPLE);
    Longs reached = new Longs(SAMPLE);
    int step = everySlot ? 1 : Math.max(1, batch.size() / SAMPLE);
    for (int t = 0; t < batch.size(); t += step) {
      Commits.Status status = answers.status(t);
      if (status == Commits.Status.COMMITTED || status == Commits.Status.COMMITTED_BY) {
        int last = batch.endWrite(t) - 1;
        slots.add(batch.keys().get(last));
        reached.add(Receipt.reached(Receipt.read(batch.values(), last)));
      }
    }
    if (slots.size() > 0) {
      OrderedReads.Batch committed =
          new OrderedReads.Batch(sentAt, loop.nanoTime(), slots, reached);
      members.forEach(member -> member.add(committed));
    }
  }
}
