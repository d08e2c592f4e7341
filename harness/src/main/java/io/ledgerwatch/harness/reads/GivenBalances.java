package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Balances that a node's workers were given, where a member then had another. Later transfers
 * explain nearly all of them, so the audit first looks for them in history all at once.
 *
 * @param packed for each, the account, the balance given and the member's. It is one text, because
 *     facts are compared and sent many times a second
 * @param before a moment before the reads, with the members' tokens alone
 * @param until a heartbeat that the store showed after them
 * @param fresh whether the store promises fresh reads
 */
public record GivenBalances(
    String packed, SuspicionBook.Moment before, Heartbeat until, boolean fresh)
    implements Suspicion.OfARead {

  static String pack(List<Row> rows) {
    return rows.stream()
        .map(row -> row.key() + " " + row.got() + " " + row.right())
        .collect(Collectors.joining(","));
  }

  public List<Row> rows() {
    return Arrays.stream(packed.split(",", -1)).map(GivenBalances::unpack).toList();
  }

  @Override
  public Row read() {
    return unpack(packed.split(",", 2)[0]);
  }

  @Override
  public String sentence(String copy) {
    return "Some balances that workers were given have not been looked for in the store's history.";
  }

  /** The ordinal of a heartbeat that was written after the reads. */
  public long through() {
    return until.ordinal() + BalanceChanges.HEARTBEATS_AHEAD;
  }

  /**
   * The next stage, for those that no history had. A store that promises no fresh reads may have
   * had them before its history begins, so they then only bar a pass.
   */
  public Question about(List<Row> left) {
    Heartbeat since = new Heartbeat(0, 0, before.verified());
    ReadDoubt doubt = new ReadDoubt(new WrongReads(null, 1, 0, left), since, until, null, true);
    Question.NextHeartbeat next =
        new Question.NextHeartbeat(fresh ? doubt : doubt.withoutProof(), through());
    return new Question.UnlessAnyWentBack(before.tails(), through(), new Question.UnlessHeld(next));
  }

  private static Row unpack(String one) {
    String[] fields = one.split(" ", -1);
    return new Row(
        WrongReads.How.NOT_IN_HISTORY, Long.parseLong(fields[0]), 0, fields[1], fields[2]);
  }
}
