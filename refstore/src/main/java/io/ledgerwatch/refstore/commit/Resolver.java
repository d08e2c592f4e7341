package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.mvstore.Numbering;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.Mode;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import io.ledgerwatch.refstore.feed.Turns;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks transactions for conflicts and gives them versions, for one leader in one term. It assumes
 * that all its earlier proposals will commit; if one does not, the later ones are void.
 */
final class Resolver {
  static final int PREFETCH_TRANSACTIONS = 64;

  private final long term;
  private final RecentWrites recent;
  private final @Nullable Differences differences;
  private final Mode mode;
  private final ShardSplitter shards;
  private final InstantSource clock;
  private final Switches switches = new Switches(this::reported);
  private final CommitBugs bugs = new CommitBugs(switches);

  /** What the log will be once all proposals so far have committed. */
  private LogState state;

  private long clockVersion;

  /**
   * What to propose, and what each request is told if that commits.
   *
   * @param head the proposal without its rows
   */
  record Resolved(
      Proposal head,
      Draft draft,
      List<Commits> answers,
      List<Proposal.Hit> toldHits,
      List<Transactions> tornOff) {

    /** Any thread may encode the rows, with a splitter of its own. */
    Proposal proposal(ShardSplitter shards) {
      return head.with(draft.gather(), shards);
    }
  }

  /** The same for outlines. */
  record Ruled(Proposal proposal, List<Ruling> rulings) {}

  Resolver(
      long term,
      LogState state,
      RecentWrites recent,
      Mode mode,
      InstantSource clock,
      ShardSplitter shards) {
    this.shards = shards;
    this.term = term;
    this.recent = recent;
    this.state = state;
    this.mode = mode;
    differences = mode.relative() ? new Differences(recent) : null;
    this.clock = clock;
    recent.forgetThrough(base());
    state.armed().forEach(order -> arm(order.arming(), order.struck()));
  }

  long term() {
    return term;
  }

  Switches switches() {
    return switches;
  }

  /** The answers to some requests. The proposal takes no version if all were refused. */
  Resolved resolve(List<Request> requests) {

    int writes = requests.stream().mapToInt(request -> request.batch().keys().size()).sum();
    Draft draft = new Draft(state.version(), base(), recent, writes);
    List<Commits> answers = requests.stream().map(request -> resolve(request, draft)).toList();
    draft.endPosition(mode.step());
    Proposal head = head(draft.isEmpty() ? state.version() : draft.version(), draft.moved());
    state = state.after(head);
    return new Resolved(head, draft, answers, switches.takeTold(), bugs.takeTornOff());
  }

  /**
   * Settles what other groups have logged, and grants them versions.
   *
   * @param wantsRows whether whole transactions are needed even with no switch left to strike
   */
  Ruled rule(List<Outline> outlines, boolean wantsRows) {
    List<Grant> settled =
        outlines.stream().flatMap(one -> one.settles(state.grants()).stream()).distinct().toList();
    List<Grant> granted = new ArrayList<>();
    List<Ruling> rulings = new ArrayList<>();
    Numbering numbering = state.turns().numbering(mode, RefStoreLayout.PRIMARY);
    boolean closed = dueToGoBack().isPresent();
    long last = state.version();
    for (Outline outline : outlines) {
      long base = Math.max(last, base());
      OutlineCheck check = new OutlineCheck(outline, last, base, recent);
      byte[] steps =
          closed ? new byte[outline.ends().size()] : check.steps(hasBug() ? mode.step() : 1);
      List<Grant> grant = List.of();
      if (check.version() > base) {
        grant =
            List.of(
                new Grant(
                    outline.group(), last, roundUp(check.version(), mode.step()), Moved.NOTHING));
        last = grant.get(0).last();
        granted.addAll(grant);
        bugs.forget(outline, steps);
      }
      rulings.add(
          new Ruling(
              grant,
              steps,
              numbering.position(last) - last,
              withholdsReplies(),
              wantsRows || !switches.orders().isEmpty()));
    }
    Proposal proposal =
        new Proposal(
            term,
            clock.millis(),
            granted.isEmpty() ? List.of() : switches.takeHits(),
            Moved.NOTHING,
            state.version(),
            last,
            null,
            granted,
            settled);
    state = state.after(proposal);
    return new Ruled(proposal, rulings);
  }

  static long roundUp(long version, int step) {
    return (version + step - 1) / step * step;
  }

  /** A fill or an arming. A repeated arming changes nothing, but waits its turn in the log. */
  Proposal append(CommitEntry entry) {
    long last = base() + mode.step();
    if (entry instanceof CommitEntry.Arm order) {
      if (state.armed().stream().anyMatch(known -> known.arming().id() == order.arming().id())) {
        return tick();
      }
      arm(order.arming(), 0);
      return proposal(last, new CommitEntry.Arm(order.arming(), state.moved().largest()));
    }
    recent.forgetThrough(last);
    return proposal(last, entry);
  }

  /** An entry that only moves the newest version on. */
  Proposal tick() {
    Draft nothing = new Draft(state.version(), base(), recent, 0);
    nothing.end();
    nothing.endPosition(mode.step());
    return proposal(nothing.version(), nothing.gather());
  }

  /** The entry that takes the store back, once it is known what the other groups have logged. */
  Optional<Proposal> goBack() {
    return dueToGoBack()
        .filter(order -> state.grants().isEmpty())
        .map(
            order -> {
              switches.lose(order.arming(), lostBy(order));
              return append(new CommitEntry.GoBack(order.arming()));
            });
  }

  private Moved lostBy(LogState.Armed order) {
    return order.arming().bug() == Bug.LOST_EVERYTHING ? state.moved() : order.since();
  }

  /** An order whose time has come. A bug waits for a loss. */
  private Optional<LogState.Armed> dueToGoBack() {
    for (Turns.Turn turn : state.turns().pending()) {
      Arming arming = turn.arming();
      LogState.Armed order =
          state.armed().stream()
              .filter(known -> known.arming().equals(arming))
              .findAny()
              .orElseThrow();
      if (clock.millis() - order.millis() >= arming.millis()
          && (lostBy(order).transfers() > 0 || arming.bug().kind() == Bug.Kind.CONTROL)) {
        return Optional.of(order);
      }
    }
    return Optional.empty();
  }

  private Commits resolve(Request request, Draft draft) {
    Transactions batch = request.batch();
    Commits answer = new Commits(batch.size());
    draft.begin(request.surveyed());
    // The primary answers the clients, so its slips are in the replies too.
    Numbering numbering =
        request.barrier() ? Numbering.PLAIN : state.turns().numbering(mode, RefStoreLayout.PRIMARY);
    boolean untold = !request.barrier() && withholdsReplies();
    boolean apart = mode.sharedVersions() && hasBug();
    for (int t = 0; t < batch.size(); t++) {
      if (t % PREFETCH_TRANSACTIONS == 0) {
        int last = Math.min(t + PREFETCH_TRANSACTIONS, batch.size()) - 1;
        recent.prefetch(batch.keys(), batch.firstWrite(t), batch.endWrite(last));
      }
      if (request.loses(t, LostReplies.Loss.REQUEST)) {
        continue;
      }
      boolean conflict = conflicts(batch, t, draft);
      Transactions rebased = conflict ? rebase(batch, t, draft) : null;
      conflict &= rebased == null;
      if (apart && !conflict && draft.overlapsPosition(batch, t, mode.step())) {
        draft.endPosition(mode.step());
      }
      boolean heard = !request.loses(t, LostReplies.Loss.REPLY) && (conflict || !untold);
      long told =
          rebased == null
              ? commit(batch, t, conflict, heard, draft)
              : commit(rebased, 0, false, heard, draft);
      if (heard && told == 0) {
        answer.set(t, Status.REFUSED, 0);
      } else if (heard) {
        answer.set(t, Status.COMMITTED, numbering.position(told));
      }
    }
    return answer;
  }

  /** What a transaction with a conflict becomes in the relative style; null if it stays one. */
  private @Nullable Transactions rebase(Transactions batch, int transaction, Draft draft) {
    if (differences == null) {
      return null;
    }
    Attempt attempt = new Attempt(batch, transaction, true, true);
    return bugs.wouldLoseAnUpdate(attempt, draft) ? null : differences.rebase(attempt, draft);
  }

  /** Returns the version that the client is told, or 0. */
  private long commit(
      Transactions batch, int transaction, boolean conflict, boolean heard, Draft draft) {
    int firstNew = draft.size();
    long told =
        bugs.watching()
            ? bugs.commit(new Attempt(batch, transaction, conflict, heard), draft)
            : conflict ? 0 : draft.add(batch, transaction);
    if (differences != null) {
      differences.note(draft, firstNew);
    }
    return told;
  }

  private boolean withholdsReplies() {
    return !state.armed().isEmpty()
        && state.turns().pending().stream()
            .anyMatch(turn -> turn.arming().bug() == Bug.UNTOLD_ROLLBACK);
  }

  /**
   * Once a bug is armed, commits that share a position write different rows. Otherwise one could
   * cover up a strike on another before any read had the chance to see it.
   */
  private boolean hasBug() {
    return state.armed().stream()
        .anyMatch(order -> order.arming().bug().kind() != Bug.Kind.CONTROL);
  }

  private static boolean conflicts(Transactions batch, int transaction, Draft draft) {
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      if (draft.conflictsWith(batch, i)) {
        return true;
      }
    }
    return false;
  }

  private void arm(Arming arming, int struck) {
    if (arming.copy() == null && !arming.bug().goesBack()) {
      switches.arm(arming, struck);
    }
  }

  /** The version after which the next entry starts. */
  private long base() {
    clockVersion = Math.max(clockVersion, mode.versionAt(clock.instant()));
    return Math.max(state.version(), clockVersion);
  }

  private long reported(long version) {
    return state.turns().reported(mode, version);
  }

  /** An entry with no transfer in it. */
  private Proposal proposal(long last, CommitEntry entry) {
    Proposal proposal = head(last, Moved.NOTHING).with(entry, shards);
    state = state.after(proposal);
    return proposal;
  }

  private Proposal head(long last, Moved moved) {
    return new Proposal(
        term,
        clock.millis(),
        last == state.version() ? List.of() : switches.takeHits(),
        moved,
        state.version(),
        last,
        null,
        List.of(),
        List.of());
  }
}
