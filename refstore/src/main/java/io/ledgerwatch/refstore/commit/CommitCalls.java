package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Out;

/** The calls that the leading commit node answers, and their wire forms. */
public final class CommitCalls {
  /** A larger batch is refused. With the requests before it, it still fits one Raft entry. */
  static final int MAX_REQUEST_BYTES = 6 << 20;

  public static final Method COMMIT = new Method("commit.transactions");

  /** A carrier's {@link Outline}, for the first group. A repeat can only leave a grant void. */
  static final Method RESOLVE = new Method("commit.resolve");

  /** Adds a fill or an arming to the log. It is safe to repeat. */
  static final Method APPEND = new Method("commit.append");

  /** Answered like a commit of one transaction: see {@link Request#barrier}. */
  static final Method BARRIER = new Method("commit.barrier");

  /** Answered by a node that would take a commit now. */
  public static final Method READY = new Method("commit.ready");

  /** Answered by every node, with its Raft term. */
  static final Method TERM = new Method("commit.term");

  /** Refusal: this node does not lead, and has done nothing with the request. */
  static final int NOT_LEADER = 1;

  /** Refusal: the leader has no room for the request, and has done nothing with it. */
  static final int BUSY = 2;

  private static final int UNKNOWN = 0;
  private static final int REFUSED = 1;
  private static final int COMMITTED = 2;

  private CommitCalls() {}

  public static Out encode(Transactions batch) {
    int values = Columns.room(batch.expected()) + Columns.room(batch.values());
    Out out = new Out(values + 7 * batch.keys().size() + 512);
    Columns.write(out, batch.ends());
    Columns.write(out, batch.keys());
    Columns.write(out, batch.stamps());
    Columns.write(out, batch.expected());
    Columns.write(out, batch.values());
    return out;
  }

  public static Transactions transactions(In in) {
    return new Transactions(
        Columns.longs(in),
        Columns.longs(in),
        Columns.longs(in),
        Columns.values(in),
        Columns.values(in));
  }

  /** Adds one transaction of a batch to another batch. */
  public static void copy(Transactions from, int transaction, Transactions to) {
    for (int i = from.firstWrite(transaction); i < from.endWrite(transaction); i++) {
      to.keys().add(from.keys().get(i));
      to.stamps().add(from.stamps().get(i));
      to.expected().add(from.expected(), i);
      to.values().add(from.values(), i);
    }
    to.end();
  }

  /** One number for each transaction; for a commit it holds the step from the version before. */
  public static Out encode(Commits commits) {
    Out out = new Out(commits.size() + 32);
    long previous = 0;
    for (int i = 0; i < commits.size(); i++) {
      if (commits.status(i) == Status.COMMITTED) {
        out.unsigned(COMMITTED + commits.version(i) - previous);
        previous = commits.version(i);
      } else {
        out.unsigned(commits.status(i) == Status.REFUSED ? REFUSED : UNKNOWN);
      }
    }
    return out;
  }

  public static Commits commits(In in, int transactions) {
    Commits commits = new Commits(transactions);
    long version = 0;
    for (int i = 0; i < transactions; i++) {
      long code = in.unsigned();
      if (code == REFUSED) {
        commits.set(i, Status.REFUSED, 0);
      } else if (code != UNKNOWN) {
        version += code - COMMITTED;
        commits.set(i, Status.COMMITTED, version);
      }
    }
    return commits;
  }

  /** The answer for transactions that no leader ever took. */
  public static Commits refused(int transactions) {
    Commits commits = new Commits(transactions);
    for (int i = 0; i < transactions; i++) {
      commits.set(i, Status.REFUSED, 0);
    }
    return commits;
  }
}
