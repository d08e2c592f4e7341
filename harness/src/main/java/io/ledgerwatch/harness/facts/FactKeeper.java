package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.wire.Loop;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's facts, in memory and on its disk. Used on the node's loop. */
public final class FactKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(FactKeeper.class);

  /** Where facts outlive the process. */
  public interface Shelf {
    Optional<Saved> load();

    /** Completes with whether they are now on disk. */
    CompletableFuture<Boolean> save(Saved saved);
  }

  private final Loop loop;
  private final Judge judge;
  private final Shelf shelf;
  private final Clock wallClock;
  private Facts saved;
  private Facts facts;
  private LeaderView view;
  private boolean saving;

  /** When this process first had an exhibit of each subject, by its loop's clock. */
  private final Map<String, Long> knownAt = new HashMap<>();

  public FactKeeper(Loop loop, Setting setting, Shelf shelf, Clock wallClock) {
    this.loop = loop;
    this.judge = new Judge(setting);
    this.shelf = shelf;
    this.wallClock = wallClock;
    Saved loaded =
        shelf.load().orElse(new Saved(setting, Facts.NONE, LeaderView.NONE, wallClock.instant()));
    saved = loaded.facts();
    facts = saved;
    view = loaded.view();
  }

  public Facts facts() {
    return facts;
  }

  public Judge judge() {
    return judge;
  }

  public LeaderView view() {
    return view;
  }

  public Instant now() {
    return wallClock.instant();
  }

  public Saved all() {
    return new Saved(judge.setting(), facts, view, now());
  }

  /** The progress on this node's disk. */
  public long savedWindow() {
    return saved.verifiedWindow();
  }

  /** Takes a leader's view, unless the run has ended. */
  public void see(LeaderView latest) {
    view = facts.ending() == null ? latest : view;
  }

  public void learn(Facts more) {
    learn(more, null);
  }

  /**
   * Learns from another node. An ending is reported with the view of the leader that reached it.
   */
  public void learn(Facts more, @Nullable LeaderView theirs) {
    Facts both = facts.merge(judge, more, now());
    if (theirs != null && !Objects.equals(both.ending(), facts.ending())) {
      view = theirs;
    }
    if (knownAt.isEmpty() || !both.filings().equals(facts.filings())) {
      both.filings().forEach(one -> knownAt.putIfAbsent(one.exhibit().subject(), loop.nanoTime()));
    }
    facts = both;
    save();
  }

  /** Whether an exhibit of the same subject was filed at least so long ago, by whichever node. */
  public boolean hasKnownFor(Duration time, Exhibit exhibit) {
    long now = loop.nanoTime();
    return now - knownAt.getOrDefault(exhibit.subject(), now) >= time.toNanos();
  }

  /** Notes why the run cannot pass, though the store is not to blame. */
  public void ruleOutPass(Reason reason) {
    if (facts.obstacles().stream().noneMatch(known -> known.code() == reason.code())) {
      LOG.warn("The run cannot pass: {}", reason.text());
      learn(Facts.obstacle(reason));
    }
  }

  /** Bars a pass, but lets the load go on, until some node says that this is {@link #done}. */
  public void owe(String id, Reason ifLeftUndone) {
    learn(Facts.of(Owed.debt(id, ifLeftUndone)));
  }

  /** Ends a debt for good, so an id serves only once. */
  public void done(String id) {
    learn(Facts.of(Owed.payment(id)));
  }

  /** Notes that a check has failed. From now on no leader's pass holds. */
  public void suspect(Check check, long position) {
    if (facts.suspicion() == null) {
      String text =
          "The %s check failed at version %d, and no search has shown the cause."
              .formatted(check.name().toLowerCase(Locale.ROOT), position);
      LOG.warn("The {} check failed at version {}", check, position);
      learn(Facts.suspected(new Reason(ReasonCode.UNEXPLAINED, text)));
    }
  }

  /** Adds the exhibits that show an anomaly. */
  public void file(
      List<? extends Exhibit> exhibits, Check check, Instant reportedAt, List<String> steps) {
    List<Filing> filings =
        exhibits.stream()
            .map(exhibit -> new Filing(exhibit, check, reportedAt, now(), steps))
            .toList();
    learn(Facts.filed(filings));
  }

  /** A write that fails is tried at the next news. */
  private void save() {
    if (saving || facts.substance().equals(saved.substance())) {
      return;
    }
    saving = true;
    Saved next = all();
    loop.when(
        shelf.save(next),
        (done, failure) -> {
          if (failure == null && done) {
            saved = next.facts();
            saving = false;
            save();
          } else {
            loop.schedule(Duration.ofSeconds(1), () -> saving = false);
          }
        });
  }
}
