package io.ledgerwatch.harness.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The first member is a replica that took nothing back. The old leader gave a fresh read. */
class AnyMemberTest {
  private static final WrongReads.Row READ =
      new WrongReads.Row(WrongReads.How.NOT_IN_HISTORY, 7, 0, "105", "100");

  @Test
  void theReadGoesToTheAuditOnlyOnceEveryMemberHasGoneOnWithItsTail() {
    assertThat(answer(9, "before")).isEqualTo(Answer.Plain.NONE_YET);
    assertThat(answer(12, "rewound")).isEqualTo(Answer.Plain.EXCUSED);
    assertThat(answer(12, "before")).isInstanceOf(Answer.ForTheAudit.class);
  }

  private static Answer answer(long oldLeadersHeartbeat, String oldLeadersTail) {
    Store store =
        new ForwardingStore(null) {
          @Override
          public List<KeyRange> partitions() {
            return List.of(KeyRange.ALL);
          }

          @Override
          public CopyKind kind(String copy) {
            return CopyKind.MEMBER;
          }

          @Override
          public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
            return completedFuture(copy.equals("old") ? oldLeadersHeartbeat : 12);
          }

          @Override
          public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
            Rows rows = new Rows(version, 1);
            rows.add(Heartbeat.KEY, new Heartbeat(version, 1, 1).bytes());
            return completedFuture(rows);
          }

          @Override
          public CompletableFuture<CopyState> state(String copy) {
            return completedFuture(
                new CopyState("", copy.equals("old") ? oldLeadersTail : "before", "", 0));
          }
        };
    ReadDoubt doubt =
        new ReadDoubt(WrongReads.one(null, READ), Heartbeat.NONE, Heartbeat.NONE, null, true);
    return new Question.UnlessAnyWentBack(
            Map.of("primary", "before", "old", "before"), 12, new Question.NextHeartbeat(doubt, 12))
        .ask(new CopyCalls(store, "primary"))
        .join();
  }
}
