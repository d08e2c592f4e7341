package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Balances that a node's workers were given, and that no member has proven. Later transfers explain
 * nearly all of them, so the audit first looks for them in history all at once.
 *
 * @param packed for each, the account, the balance given and the member's. It is one text, because
 *     facts are compared and sent many times a second
 * @param before a moment before the reads, with the tokens of the members that may have given them
 * @param until a heartbeat that the store showed after them
 * @param fresh whether the reads were promised to be fresh
 * @param late whether the node held them for so long that their history may have been released, as
 *     when it stood still
 */
public record GivenBalances(
    String packed, SuspicionBook.Moment before, Heartbeat until, boolean fresh, boolean late)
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
   * had them before its history begins, so they then only bar a pass. So they do if some member has
   * no token that would tell of a failover.
   */
  public Question about(List<Row> left) {
    Heartbeat since = new Heartbeat(0, 0, before.verified());
    ReadDoubt doubt = new ReadDoubt(new WrongReads(null, 1, 0, left), since, until, null, true);
    boolean provable = fresh && !lacksAToken();
    Question.NextHeartbeat next =
        new Question.NextHeartbeat(provable ? doubt : doubt.withoutProof(), through());
    return new Question.UnlessAnyWentBack(
        before.knownTails(), through(), new Question.UnlessHeld(next));
  }

  boolean lacksAToken() {
    return before.tails().containsValue("");
  }

  private static Row unpack(String one) {
    String[] fields = one.split(" ", -1);
    return new Row(
        WrongReads.How.NOT_IN_HISTORY, Long.parseLong(fields[0]), 0, fields[1], fields[2]);
  }
}
