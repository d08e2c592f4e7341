package io.ledgerwatch.audit.borrowed;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Model;
import io.ledgerwatch.audit.copy.Source;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrimmedAbortTest {
  @Test
  void aWindowNeedsNoRecordFromBeforeIt() {
    Model model = new Model(0, 4, CopyKind.MEMBER.with(CopyKind.History.NONE));
    model.clock.pass(500);
    assertListsTheNextWindowWithoutTheAborts(model);
  }

  @Test
  void norIfThoseAbortsFormACircle() {
    Model model = new Model(0, 64, CopyKind.MEMBER.with(CopyKind.History.NONE));
    LongStream.range(0, Source.BANK.accounts()).forEach(model.source.locked::add);
    model.clock.pass(3000);
    model.source.locked.clear();
    // The log lets go only of what the audit has verified.
    model.source.log.values().forEach(one -> model.verified.add(TransferId.of(one)));
    assertListsTheNextWindowWithoutTheAborts(model);
  }

  private static void assertListsTheNextWindowWithoutTheAborts(Model model) {
    long after = model.source.lastHeartbeat();
    // The model's log has every key, so a record that is gone is one with no outcome.
    model.source.log.replaceAll(
        (id, one) ->
            one.outcome() == Outcome.ABORTED ? Transfer.unknown(one.stream(), one.receipt()) : one);
    model.clock.pass(500);
    assertThat(model.listed(model.uniform(), KeyRange.ALL, after, model.source.lastHeartbeat()))
        .as("the next window's list")
        .isPresent();
  }

  @Test
  void aWindowWaitsForTheRecordOfACommitInIt() {
    Model model = new Model(0, 4, CopyKind.MEMBER.with(CopyKind.History.NONE));
    model.clock.pass(500);
    long after = model.source.lastHeartbeat();
    model.clock.pass(50);
    model.source.log.replaceAll(
        (id, one) -> one.version() > after ? Transfer.unknown(one.stream(), one.receipt()) : one);
    model.clock.pass(450);

    assertThat(model.listed(model.uniform(), KeyRange.ALL, after, model.source.lastHeartbeat()))
        .isEmpty();
  }
}
