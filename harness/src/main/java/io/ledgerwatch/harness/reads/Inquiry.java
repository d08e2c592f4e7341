package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A leader's part in every suspicion that stays open: it asks the store the same question as the
 * node that raised it, which may be dead, stopped or cut off.
 */
public final class Inquiry {
  private static final Duration PERIOD = Duration.ofMillis(250);

  /**
   * A node that is up has nearly always had its answer by then. There is no such wait where a
   * question needs an old position, which the copy may drop.
   */
  private static final long HEAD_START_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_ASKING = 16;

  private static final class Case {
    Question question;
    long dueAt;
    boolean asking;

    Case(Question question, long dueAt) {
      this.question = question;
      this.dueAt = dueAt;
    }
  }

  private final Loop loop;
  private final Store store;
  private final FactKeeper keeper;
  private final Map<Suspicion, Case> cases = new LinkedHashMap<>();

  private Inquiry(Loop loop, Store store, FactKeeper keeper) {
    this.loop = loop;
    this.store = store;
    this.keeper = keeper;
  }

  /** Goes on for as long as the loop does. Takes the store as its adapter gives it. */
  public static void start(Loop loop, Store store, FactKeeper keeper) {
    loop.every(PERIOD, new Inquiry(loop, store, keeper)::round);
  }

  private void round() {
    long now = loop.nanoTime();
    boolean decided = !keeper.facts().filings().isEmpty() || keeper.facts().ending() != null;
    List<Suspicion> open = decided ? List.of() : known().open();
    cases.keySet().retainAll(Set.copyOf(open));
    for (Suspicion one : open) {
      if (one.stage() instanceof Question question) {
        long wait = calls(one).readsThePast() ? 0 : HEAD_START_NANOS;
        cases.putIfAbsent(one, new Case(question, now + wait));
      }
    }
    cases.entrySet().stream()
        .filter(one -> !one.getValue().asking && now - one.getValue().dueAt >= 0)
        .sorted(Comparator.comparingLong(one -> one.getValue().dueAt - now))
        .limit(MAX_ASKING - cases.values().stream().filter(one -> one.asking).count())
        .toList()
        .forEach(one -> ask(one.getKey(), one.getValue()));
  }

  private void ask(Suspicion one, Case its) {
    its.asking = true;

    loop.when(
        its.question.ask(calls(one)),
        (answer, failure) -> {
          its.asking = false;
          its.dueAt = loop.nanoTime();
          if (answer instanceof Answer.StillWrong still) {
            its.question = still.next();
          } else if (answer instanceof Answer.Contradicted found) {
            advance(one, new Suspicion.Proven(WrongReads.one(one.copy(), found.row())));
          } else if (answer instanceof Answer.ForTheAudit passed) {
            advance(one, passed.doubt().of(one.copy()));
          } else if (failure == null && answer.clears()) {
            keeper.learn(Facts.of(known().clearing(one)));
          }
        });
  }

  private CopyCalls calls(Suspicion one) {
    return new CopyCalls(store, Objects.requireNonNullElse(one.copy(), store.copies().get(0)));
  }

  private void advance(Suspicion one, Suspicion.Stage later) {
    keeper.learn(Facts.of(known().with(one.at(later))));
  }

  private Suspicions known() {
    return keeper.facts().part(Suspicions.NONE);
  }
}
