package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.Entry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks transactions for conflicts and gives them versions, for one leader in one term. It assumes
 * that all its earlier proposals will commit; if one does not, the later ones are void.
 */
final class Resolver {
  private static final int PREFETCH_TRANSACTIONS = 64;

  private final long term;
  private final RecentWrites recent;
  private final Switches switches = new Switches();
  private final CommitBugs bugs = new CommitBugs(switches);
  private final Set<Integer> armingIds = new HashSet<>();
  private long version;

  /** What to propose, and what each request is told if that commits. */
  record Resolved(Proposal proposal, List<Commits> answers, List<Proposal.Hit> toldHits) {}

  Resolver(long term, LogState state, RecentWrites recent) {
    this.term = term;
    this.recent = recent;
    this.version = state.version();
    recent.forgetThrough(version);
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
    Draft draft = new Draft(version, recent, writes);
    List<Commits> answers = requests.stream().map(request -> resolve(request, draft)).toList();
    return new Resolved(proposal(draft.writes()), answers, switches.takeTold());
  }

  /** A fill or an arming. A repeated arming changes nothing, but waits its turn in the log. */
  Proposal append(Entry entry) {
    if (entry instanceof Entry.Arm order && !arm(order.arming(), 0)) {
      Draft nothing = new Draft(version, recent, 0);
      nothing.end();
      return proposal(nothing.writes());
    }
    if (entry instanceof Entry.Fill) {
      recent.forgetThrough(version + 1);
    }
    return proposal(entry);
  }

  private Commits resolve(Request request, Draft draft) {
    Transactions batch = request.batch();
    Commits answer = new Commits(batch.size());
    for (int t = 0; t < batch.size(); t++) {
      if (t % PREFETCH_TRANSACTIONS == 0) {
        int last = Math.min(t + PREFETCH_TRANSACTIONS, batch.size()) - 1;
        recent.prefetch(batch.keys(), batch.firstWrite(t), batch.endWrite(last));
      }
      if (request.loses(t, LostReplies.Loss.REQUEST)) {
        continue;
      }
      boolean conflict = conflicts(batch, t, draft);
      boolean heard = !request.loses(t, LostReplies.Loss.REPLY);
      long told =
          bugs.watching()
              ? bugs.commit(new Attempt(batch, t, conflict, heard), draft)
              : conflict ? 0 : draft.add(batch, t);
      if (heard) {
        answer.set(t, told == 0 ? Status.REFUSED : Status.COMMITTED, told);
      }
    }
    return answer;
  }

  private static boolean conflicts(Transactions batch, int transaction, Draft draft) {
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      if (draft.conflictsWith(batch, i)) {
        return true;
      }
    }
    return false;
  }

  private boolean arm(Arming arming, int struck) {
    boolean fresh = armingIds.add(arming.id());
    if (fresh && arming.copy() == null) {
      switches.arm(arming, struck);
    }
    return fresh;
  }

  private Proposal proposal(Entry entry) {
    Chunk chunk = Chunk.encode(version, entry);
    version = chunk.last();
    return new Proposal(term, entry.versions() == 0 ? List.of() : switches.takeHits(), chunk);
  }
}
