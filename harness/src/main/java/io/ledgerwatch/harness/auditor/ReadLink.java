package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Duty;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Owed;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.Readers;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Ties an auditor's facts to its readers, and files the wrong reads that they and workers find. */
final class ReadLink implements Readers.Listener {
  private static final Duration PERIOD = Duration.ofMillis(50);

  /** Each change to the facts is saved, so under load the reading is added only so often. */
  private static final int PERIODS_UNDER_LOAD = 4;

  private static final Duration LEARN_PERIOD = Duration.ofMillis(250);

  private static final int MAX_CHANGES = 4096;

  private final Loop loop;
  private final Store store;
  private final OpenFeeds feeds;
  private final FactKeeper keeper;
  private final List<BalanceChange> changes = new ArrayList<>();
  private final Set<String> said = ConcurrentHashMap.newKeySet();
  private long periods;
  private volatile Optional<Reading> due = Optional.empty();
  private volatile @Nullable Readers readers;

  /** Takes the store as its adapter gives it. */
  ReadLink(Loop loop, Store store, FactKeeper keeper) {
    this.loop = loop;
    this.store = store;
    this.keeper = keeper;
    feeds = new OpenFeeds(store, loop::nanoTime);
  }

  /** Through this, the readers learn which feeds they can share. */
  Store storeForTheAudit() {
    return feeds;
  }

  /** Starts this node's readers, on a loop that nothing else holds up. */
  void start(RunSpec spec, Network network, Loop own, Clock wallClock) {
    keeper.learn(Facts.of(Owed.duty(Duty.READS, store.copies())));
    keeper.learn(Facts.of(Reading.NONE));
    loop.every(
        PERIOD, () -> due = Optional.of(keeper.facts().part(Reading.NONE)).filter(any -> isDue()));
    loop.every(LEARN_PERIOD, this::learn);
    own.execute(
        () ->
            readers =
                new Readers(spec, network, own, store, feeds::has, wallClock, () -> due, this));
  }

  /** Completes when what the readers make of their reads so far has been handed to the loop. */
  CompletableFuture<?> settled() {
    Readers started = readers;
    return started == null ? CompletableFuture.completedFuture(null) : started.settled();
  }

  private boolean isDue() {
    return keeper.facts().progress() != null && keeper.facts().phase() != Phase.ENDED;
  }

  private void learn() {
    Readers started = readers;
    boolean inTurn = ++periods % PERIODS_UNDER_LOAD == 0 || keeper.facts().phase() == Phase.CLOSING;
    if (started != null && isDue() && inTurn) {
      keeper.learn(Facts.of(started.reading()));
    }
  }

  @Override
  public void wrong(WrongReads found) {
    loop.execute(() -> file(found));
  }

  @Override
  public void sliced(String copy) {
    say(
        "At times the load on %s was too heavy to read back every balance. Every receipt was, and the accounts in slices, so a single balance that was wrong only briefly may have been missed.",
        copy);
  }

  @Override
  public void passedOver(String copy) {
    say(
        "Some commits on %s were not read back, as it or its reader fell behind, so one that was hidden only briefly may have been missed.",
        copy);
  }

  @Override
  public void leftOpen(String copy) {
    say("A read of %s looked wrong, and by the close the copy had not shown whether it was.", copy);
  }

  @Override
  public void takenBack(TransferId transfer) {
    loop.execute(() -> keeper.learn(Witnesses.told(List.of(transfer), List.of())));
  }

  private void say(String text, String copy) {
    String sentence = text.replace("%s", copy);
    if (said.add(sentence)) {
      loop.execute(() -> keeper.skipped(sentence));
    }
  }

  @Override
  public void changed(List<BalanceChange> seen) {
    loop.execute(() -> changes.addAll(changes.size() < MAX_CHANGES ? seen : List.of()));
  }

  /** What the readers have seen since this was last asked. */
  List<BalanceChange> takeChanges() {
    List<BalanceChange> taken = List.copyOf(changes);
    changes.clear();
    return taken;
  }

  /** Reads that go on are filed again, at the place where they were first filed. */
  void file(WrongReads found) {
    Exhibit.Reads earlier =
        keeper.facts().filings().stream()
            .filter(filing -> filing.exhibit().subject().equals(found.subject()))
            .map(filing -> (Exhibit.Reads) filing.exhibit())
            .findFirst()
            .orElse(null);
    if (earlier == null || earlier.reads().reads() < found.reads()) {
      Exhibit exhibit =
          earlier == null
              ? placed(found)
              : new Exhibit.Reads(found, earlier.after(), earlier.through(), earlier.missed());
      keeper.file(List.of(exhibit), Check.PROBE, keeper.now(), List.of());
    }
  }

  private Exhibit.Reads placed(WrongReads found) {
    long position = found.rows().get(0).position();
    if (position > 0
        && found.copy() != null
        && store.promises().contains(Promise.SAME_POSITIONS)
        && !store.kind(found.copy()).downstream()) {
      return new Exhibit.Reads(found, position - 1, position);
    }
    Facts facts = keeper.facts();
    Progress progress = facts.progress();
    long verified = progress == null ? 0 : progress.position();
    return new Exhibit.Reads(found, verified, Math.max(verified + 1, facts.heartbeat().floor()));
  }
}
