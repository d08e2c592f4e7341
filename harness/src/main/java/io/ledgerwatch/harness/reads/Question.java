package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.reads.Answer.Contradicted;
import io.ledgerwatch.harness.reads.Answer.ForTheAudit;
import io.ledgerwatch.harness.reads.Answer.Plain;
import io.ledgerwatch.harness.reads.Answer.StillWrong;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What to ask the store about a read that looked wrong. A damaged row looks the same at first, so
 * only the store's other answers tell which it was. Questions are plain data, so any node can ask
 * one, and as often as it takes.
 */
public sealed interface Question extends Suspicion.OfARead
    permits HistoryQuestion,
        ListQuestion,
        Question.Unprovable,
        Question.NoBalance,
        Question.GoneBack,
        Question.NotAsWritten,
        Question.NotFresh,
        Question.OutOfOrder,
        Question.SamePosition,
        Question.NextHeartbeat,
        Question.UnlessHeld,
        Question.Unanswerable,
        Question.UnlessRestarted,
        Question.UnlessAnyWentBack,
        Question.UnlessCrashed {
  /** A future that fails means "ask again". */
  CompletableFuture<Answer> ask(CopyCalls copy);

  /**
   * An account had no possible balance. A row that is absent or no number stays so if a commit
   * spoiled it, since no transfer writes over it. But a store may add a later transfer to a number
   * that is beyond the bank's limits, as after an overdraft. A later balance then proves nothing,
   * and the read was wrong only if the audit finds no such commit.
   *
   * @param notBefore the lowest position at which a balance contradicts the read
   */
  record NoBalance(Row read, long notBefore) implements Question {
    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return copy.readNow(new long[] {read.key()})
          .thenCompose(
              now ->
                  now.version() >= notBefore
                          && CopyCalls.isBalance(now.values(), 0)
                          && !Objects.equals(Text.of(now.values(), 0), read.got())
                      ? judge(Contradicted.by(read, now.values(), 0), copy)
                      : CompletableFuture.completedFuture(new StillWrong(this)));
    }

    private CompletableFuture<Answer> judge(Contradicted later, CopyCalls copy) {
      return String.valueOf(read.got()).matches("-?[1-9][0-9]*")
          ? NextHeartbeat.unlessStored(copy.copy(), later.row()).ask(copy)
          : CompletableFuture.completedFuture(later);
    }
  }

  /**
   * A copy took a heartbeat back. If it never shows it again it has lost it, as the audit finds.
   */
  record GoneBack(Row read, Heartbeat shown) implements Question {
    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return copy.heartbeat()
          .thenApply(now -> now.lacks(shown) ? new StillWrong(this) : new Contradicted(read));
    }
  }

  /**
   * A slot had reached a transfer, and did not hold the receipt that its worker wrote. If the slot
   * is damaged it stays so, and the audit finds it.
   */
  record NotAsWritten(Row read) implements Question {
    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return copy.readNow(new long[] {read.key()})
          .thenApply(now -> Text.of(now.values(), 0))
          .thenApply(
              now ->
                  Objects.equals(now, read.right())
                      ? new Contradicted(read)
                      : Objects.equals(now, read.got()) ? new StillWrong(this) : Plain.NONE_YET);
    }
  }

  /** A read that was promised to be fresh lacked a write of the transfer with this receipt. */
  record NotFresh(Row read, ReadDoubt.Slot receipt) implements Question {
    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return copy.store()
          .readLatest(new long[] {receipt.key(), read.key()})
          .thenApply(
              now ->
                  Receipt.reached(Receipt.read(now.values(), 0)) >= receipt.reached()
                          && !Objects.equals(Text.of(now.values(), 1), read.got())
                      ? Contradicted.by(read, now.values(), 1)
                      : new StillWrong(this));
    }
  }

  /**
   * A slot had not reached a commit that the copy had to show. If the copy skipped that commit it
   * never shows, though a later one may use the slot; only the audit can tell that case apart.
   */
  record OutOfOrder(Row read, long reached, Heartbeat since, Heartbeat until) implements Question {
    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return copy.readNow(new long[] {read.key()})
          .thenApply(now -> judge(copy.copy(), now.values()));
    }

    private Answer judge(String copy, Values slot) {
      long now = Receipt.reached(Receipt.read(slot, 0));
      if (now <= reached) {
        return now == reached ? Contradicted.by(read, slot, 0) : new StillWrong(this);
      }
      Row row =
          new Row(How.ORDER_AND_AUDIT, read.key(), read.position(), read.got(), Text.of(slot, 0));
      return new ForTheAudit(new ReadDoubt(WrongReads.one(copy, row), since, until, null, false));
    }
  }

  /**
   * A read lacked a leg. Does the copy show that leg if it is asked again at the same position?
   *
   * @param receipt null in the facts that release 0.5.0 saved
   */
  record SamePosition(Row read, ReadDoubt.@Nullable Slot receipt) implements Question {
    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return copy.read(read.position(), new long[] {read.key()})
          .thenCompose(
              again ->
                  Objects.equals(Text.of(again.values(), 0), read.right())
                      ? CompletableFuture.<Answer>completedFuture(new Contradicted(read))
                      : askTheOthers(copy))
          .exceptionallyCompose(
              failure ->
                  CopyCalls.isCollected(failure)
                      ? askTooLate(copy)
                      : CompletableFuture.failedFuture(failure));
    }

    /**
     * The copy stores what was read. Another transfer may have undone the leg, and then the other
     * members have that balance too. If none of them answers, the copy's own past must tell.
     */
    private CompletableFuture<Answer> askTheOthers(CopyCalls copy) {
      List<CompletableFuture<Optional<Answer>>> asked =
          copy.othersAtItsPositions().stream()
              .map(
                  other ->
                      compare(copy, other)
                          .thenApply(Optional::of)
                          .exceptionally(away -> Optional.empty()))
              .toList();
      return Futures.all(asked)
          .thenApply(
              all ->
                  all.stream()
                      .flatMap(Optional::stream)
                      .reduce((one, next) -> one.clears() ? next : one))
          .thenCompose(
              answer ->
                  answer
                      .map(CompletableFuture::completedFuture)
                      .orElseGet(() -> askAtTheReceipt(copy)));
    }

    /** A follower may apply several commits at one position, so only a member is asked. */
    private CompletableFuture<Answer> askAtTheReceipt(CopyCalls copy) {
      if (receipt == null || copy.store().kind(copy.copy()).downstream()) {
        return CompletableFuture.completedFuture(Plain.STORED);
      }
      return new ReceiptPosition(copy, receipt)
          .leavesOut(read.key(), read.position())
          .thenCompose(
              leftOut ->
                  leftOut
                      ? copy.heartbeat().thenApply(now -> differs(copy, Optional.of(now)))
                      : CompletableFuture.completedFuture(Plain.STORED));
    }

    private CompletableFuture<Answer> compare(CopyCalls copy, CopyCalls other) {
      return other
          .read(read.position(), new long[] {read.key()})
          .thenCompose(
              theirs ->
                  Objects.equals(Text.of(theirs.values(), 0), read.got())
                      ? CompletableFuture.completedFuture(Plain.STORED)
                      : copy.laterHeartbeatSharedWith(other, read.position())
                          .thenApply(shared -> differs(copy, shared)));
    }

    /** The audit names the wrong row, unless the copy is replaced first. Then this bars a pass. */
    private Answer differs(CopyCalls copy, Optional<Heartbeat> shared) {
      WrongReads reads = WrongReads.one(copy.copy(), read);
      return shared
          .<Answer>map(
              later ->
                  new ForTheAudit(new ReadDoubt(reads, later, later, null, false).withoutProof()))
          .orElse(Plain.NONE_YET);
    }

    /**
     * A balance other than the leg's shows that another transfer came, which may have undone it.
     */
    private CompletableFuture<Answer> askTooLate(CopyCalls copy) {
      return copy.readNow(new long[] {read.key()})
          .thenApply(
              now ->
                  Objects.equals(Text.of(now.values(), 0), read.right())
                      ? Plain.NONE_YET
                      : Plain.EXCUSED);
    }
  }

  /**
   * Gives a doubt to the audit once the copy shows a heartbeat of at least this ordinal, which then
   * becomes the doubt's {@code until}.
   */
  record NextHeartbeat(ReadDoubt doubt, long ordinal) implements Question {
    /** For a read that was wrong unless the audit finds that the copy had stored a wrong row. */
    static NextHeartbeat unlessStored(@Nullable String copy, Row read) {
      return new NextHeartbeat(
          new ReadDoubt(WrongReads.one(copy, read), Heartbeat.NONE, Heartbeat.NONE, null, false),
          1);
    }

    @Override
    public Row read() {
      return doubt.read();
    }

    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return copy.heartbeat()
          .thenApply(
              now ->
                  now.ordinal() < ordinal ? Plain.NONE_YET : new ForTheAudit(doubt.endingAt(now)));
    }
  }

  /**
   * No history had some balances. Those that the copy has now were right all the same: the account
   * was at rest, and it was the read beside them that was wrong.
   */
  record UnlessHeld(NextHeartbeat next) implements Question {
    @Override
    public Row read() {
      return next.read();
    }

    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      List<Row> rows = next.doubt.reads().rows();
      long[] keys = rows.stream().mapToLong(Row::key).sorted().distinct().toArray();
      return copy.readNow(keys)
          .thenApply(
              now ->
                  rows.stream()
                      .map(row -> beside(now.values(), keys, row))
                      .filter(Row::holds)
                      .toList())
          .thenCompose(
              left ->
                  left.isEmpty()
                      ? CompletableFuture.completedFuture(Plain.STORED)
                      : new NextHeartbeat(next.doubt.ofRows(left), next.ordinal).ask(copy));
    }

    private static Row beside(Values now, long[] keys, Row row) {
      return Contradicted.by(row, now, Arrays.binarySearch(keys, row.key())).row();
    }
  }

  /** What would clear the read or prove it wrong is no longer known. */
  record Unanswerable(Row read) implements Question {
    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return CompletableFuture.completedFuture(Plain.NONE_YET);
    }
  }

  /**
   * The answer can clear the read and cannot prove it wrong: the copy reports no restarts, and only
   * the reader knew whether it has answered without a break.
   */
  record Unprovable(Question question) implements Question {
    @Override
    public Row read() {
      return question.read();
    }

    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return question
          .ask(copy)
          .thenApply(
              answer ->
                  answer instanceof ForTheAudit passed
                      ? new ForTheAudit(passed.doubt().withoutProof())
                      : answer instanceof Contradicted ? Plain.NONE_YET : answer);
    }
  }

  /** Any restart or failover since the copy was in this state, before the read, explains it. */
  record UnlessRestarted(CopyState before, Question question) implements Question {
    @Override
    public Row read() {
      return question.read();
    }

    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return question
          .ask(copy)
          .thenCompose(
              answer ->
                  copy.state().thenApply(now -> isSame(now) ? answer.in(before) : Plain.EXCUSED));
    }

    private boolean isSame(CopyState now) {
      return (before.life().isEmpty() || now.life().equals(before.life()))
          && now.tail().equals(before.tail());
    }
  }

  /**
   * Any member may have given the read, from commits that a failover then took back. One that was
   * deposed learns of that late, so its tail counts only once it shows a later heartbeat.
   *
   * @param tails each member's token from before the read
   * @param ordinal of a heartbeat that was written after the read
   */
  record UnlessAnyWentBack(Map<String, String> tails, long ordinal, Question question)
      implements Question {
    @Override
    public Row read() {
      return question.read();
    }

    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      CompletableFuture<Answer> answer = question.ask(copy);
      for (String name : new TreeSet<>(tails.keySet())) {
        answer = answer.thenCompose(soFar -> ask(new CopyCalls(copy.store(), name), soFar));
      }
      return answer;
    }

    private CompletableFuture<Answer> ask(CopyCalls member, Answer soFar) {
      if (soFar.clears()) {
        return CompletableFuture.completedFuture(soFar);
      }
      return member
          .heartbeat()
          .<Answer>thenApply(shown -> shown.ordinal() < ordinal ? Plain.NONE_YET : soFar)
          .thenCompose(
              answer ->
                  member
                      .state()
                      .thenApply(
                          now ->
                              now.tail().equals(tails.get(member.copy()))
                                  ? answer
                                  : Plain.EXCUSED));
    }
  }

  /**
   * Only commits that the copy has lost since it was in this state explain the read. A restart that
   * lost none explains nothing, but the copy's answers after it prove nothing either.
   */
  record UnlessCrashed(CopyState before, Question question) implements Question {
    @Override
    public Row read() {
      return question.read();
    }

    @Override
    public CompletableFuture<Answer> ask(CopyCalls copy) {
      return question
          .ask(copy)
          .thenCompose(answer -> copy.state().thenApply(now -> judge(answer, now)));
    }

    private Answer judge(Answer answer, CopyState now) {
      if (now.life().equals(before.life())) {
        return answer.in(before);
      }
      boolean keptAll =
          !now.tail().isEmpty()
              && now.tail().equals(before.tail())
              && now.history().equals(before.history());
      return keptAll ? Plain.NONE_YET : Plain.EXCUSED;
    }
  }
}
