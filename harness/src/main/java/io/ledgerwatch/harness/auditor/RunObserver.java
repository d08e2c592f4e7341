package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.LeaderView;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Watches a run from outside, through whichever auditors are up. Auditors may be out of date, and
 * two may lead, so it merges the facts of every answer and works the verdict out itself. Its
 * futures do not fail.
 */
public final class RunObserver {
  static final Method STATE = new Method("audit.state");
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** Exhibits can be large, so after a poll with no answer at all, the next one waits longer. */
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(3);

  /** How many more of its contacts a launcher asks at once, unless it is the first. */
  private static final int FEW = 2;

  /** By then it has tried all of its own, and a change of leader is over. */
  private static final int POLLS_BEFORE_LAST_RESORT = 3;

  /** With so much load before its eyes, a launcher goes by the leader's time alone. */
  private static final long GOES_ON_MILLIS = 5000;

  private static final Comparator<Answer> FURTHER =
      Comparator.<Answer, Boolean>comparing(answer -> answer.saved().facts().ending() != null)
          .thenComparing(Answer::reachesStore)
          .thenComparing(answer -> answer.saved().facts().phase())
          .thenComparingLong(answer -> answer.saved().facts().clock().loadMillis());

  /**
   * What the observer knows. It is a witness too, and may outlive the disks of all the auditors.
   *
   * @param lastView null until the run has ended
   * @param runMillis its {@link RunTime}, which goes on while every node is dead
   * @param changes from the disks of nodes that are down
   */
  record Question(
      Facts facts,
      Facts.Digest digest,
      @Nullable LeaderView lastView,
      long runMillis,
      List<BalanceChange> changes) {}

  /** What an auditor knows, less the large fields that the observer has. */
  record Answer(String auditor, Saved saved, Facts.Digest digest, boolean reachesStore) {}

  /** All that the observer has heard, and the state that follows from it. */
  public record Known(Saved saved, RunState state) {}

  private final Network network;
  private final boolean first;
  private final Roster roster;
  private final RunTime time;
  private final List<String> contacts;

  /** That of the contact. It stands for the others too, as in {@link RelayLink}. */
  private volatile Facts.Digest theirs = Facts.Digest.NONE;

  private volatile String contact;
  private volatile int pollsWithNoLeader;
  private volatile Duration timeout = TIMEOUT;
  private volatile @Nullable Saved known;
  private final Set<BalanceChange> changes = new LinkedHashSet<>();
  private long firstLoadMillis = Long.MAX_VALUE;

  /**
   * While no leader works, the {@code first} launcher of a run asks all of its contacts, and any
   * other a few. A whole fleet that asked them all would keep every new leader too busy to work.
   */
  public RunObserver(RunSpec spec, Network network, boolean first, LongSupplier nanoTime) {
    time = new RunTime(nanoTime);
    this.network = network;
    this.first = first;
    roster = Roster.of(spec);
    contacts = roster.contacts(network.self().hashCode());
    contact = contacts.get(0);
  }

  /** The run as it is known after one more question, or nothing if no auditor answers. */
  public CompletableFuture<Optional<Known>> poll() {
    return ask(contact)
        .thenCompose(
            usual ->
                usual.filter(this::isGood).isPresent()
                    ? CompletableFuture.completedFuture(usual.stream().toList())
                    : askOthers()
                        .thenApply(all -> Stream.concat(usual.stream(), all.stream()).toList()))
        .thenApply(
            answers -> {
              timeout = answers.isEmpty() ? LONG_TIMEOUT : TIMEOUT;
              pollsWithNoLeader =
                  answers.stream().anyMatch(this::isGood) ? 0 : pollsWithNoLeader + 1;
              return answers.stream().max(FURTHER).map(best -> take(best, answers));
            });
  }

  public RunTime time() {
    return time;
  }

  /** Adds what was read from disks, which may be older than any answer. */
  public synchronized Known recall(Saved kept) {
    Saved before = known;
    return know(before == null ? kept : before.withFactsOf(kept), false);
  }

  /** Adds what the launcher has seen for itself. The next poll passes it on. */
  public synchronized void learn(Facts more) {
    Saved before = known;
    known = before == null ? null : before.learn(more);
  }

  /** Has the next polls pass these on to the audit, until an auditor has taken them. */
  synchronized void handIn(List<BalanceChange> more) {
    changes.addAll(more);
  }

  private synchronized List<BalanceChange> changesToHandIn() {
    return changes.stream().limit(UnjudgedChanges.MAX_IN_A_MESSAGE).toList();
  }

  private synchronized Answer answered(Question question, In reply) {
    question.changes.forEach(changes::remove);
    return reply.json(Answer.class);
  }

  /** Adds what some disks have against the close, if there has been one. */
  public synchronized Optional<Known> hear(Supplier<List<Testimony>> disks) {
    return Optional.ofNullable(known).map(saved -> know(saved.hear(disks), false));
  }

  private synchronized Known take(Answer best, List<Answer> all) {
    Answer next = all.stream().filter(this::isGood).max(FURTHER).orElse(best);
    contact = next.auditor();
    theirs = next.digest();
    Saved before = known;
    if (best.reachesStore()) {
      keepTime(best.saved().facts().clock());
    }
    // An auditor that has just restarted may tell of an earlier stage than the run has reached.
    Saved stage =
        before != null
                && !best.reachesStore()
                && best.saved().facts().phase().compareTo(before.facts().phase()) < 0
            ? before
            : best.saved();
    return know(
        Stream.concat(Stream.ofNullable(before), all.stream().map(Answer::saved))
            .reduce(stage, Saved::withFactsOf),
        best.reachesStore());
  }

  private void keepTime(RunClock clock) {
    time.hear(clock.time());
    firstLoadMillis = Math.min(firstLoadMillis, clock.loadMillis());
    if (clock.loadMillis() - firstLoadMillis > GOES_ON_MILLIS) {
      time.confirm();
    }
  }

  private boolean isGood(Answer answer) {
    return answer.reachesStore() && contacts.contains(answer.auditor());
  }

  private Known know(Saved saved, boolean reachesStore) {
    known = saved;
    return new Known(saved, saved.state(reachesStore));
  }

  private CompletableFuture<List<Answer>> askOthers() {
    long turn = (long) network.self().hashCode() + pollsWithNoLeader;
    List<String> others = new ArrayList<>(first ? contacts : Roster.spaced(contacts, FEW, turn));
    if (pollsWithNoLeader >= POLLS_BEFORE_LAST_RESORT) {
      others.addAll(roster.lastResort(turn));
    }
    List<CompletableFuture<Optional<Answer>>> asked = others.stream().map(this::ask).toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(done -> asked.stream().flatMap(answer -> answer.join().stream()).toList());
  }

  private CompletableFuture<Optional<Answer>> ask(String auditor) {
    Saved before = known;
    Facts facts = before == null ? Facts.NONE : before.facts();
    Question question =
        new Question(
            (first ? facts : facts.brief()).beyond(theirs),
            facts.digest(),
            before == null || facts.ending() == null ? null : before.view(),
            time.best(),
            changesToHandIn());
    return network
        .call(auditor, STATE, new Out().json(question), timeout)
        .handle((reply, failure) -> Optional.ofNullable(reply).map(in -> answered(question, in)));
  }
}
