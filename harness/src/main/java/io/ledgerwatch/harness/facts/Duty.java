package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.reads.Reading;
import java.util.List;

/** A check that a run owes on some of its copies. Run folders store these names. */
public enum Duty {
  /** Every window of the copy's history, and its snapshots, through the last heartbeat. */
  HISTORY,
  /** Reads of single rows. Every auditor lists this one as it starts its readers. */
  READS,
  /** A follower's own count of the changes that it left out. */
  DROPS,
  /** The total that the store itself gives, asked for after the load, and all before it. */
  OWN_TOTAL,
  /** Each of the copy's statements, asked after the load of every subject that it has. */
  STATEMENTS,
  /** Enough commits of each kind of operation that is drawn. It lists kinds in place of copies. */
  OPERATIONS,
  /** The search for long forks, if the plan forbids them. It is owed by the store as a whole. */
  ONE_ORDER,
  /** The comparison of a ledger's tables after the load. It is owed by the store as a whole. */
  TABLES;

  /** Why the facts do not show this check as done on a copy. No facts at all is such a reason. */
  List<Reason> undone(String copy, Setting setting, Facts facts) {
    return switch (this) {
      case HISTORY -> facts.part(HistoryCoverage.NONE).undone(copy, facts);
      case READS -> facts.part(Reading.NONE).doubts(setting, facts);
      case OWN_TOTAL -> facts.part(OwnSums.NONE).undone(copy);
      case STATEMENTS -> facts.part(Statements.NONE).undone(copy);
      case OPERATIONS -> facts.part(OperationCounts.NONE).undone(copy);
      case ONE_ORDER -> facts.part(SeenForks.NONE).undone();
      case TABLES -> facts.part(ComparedTables.NONE).undone();
      case DROPS -> facts.part(DropCounts.NONE).undone(copy, facts);
    };
  }
}
