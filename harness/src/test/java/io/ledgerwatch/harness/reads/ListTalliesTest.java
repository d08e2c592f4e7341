package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.harness.sim.SimNode;
import io.ledgerwatch.harness.sim.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two transfers each move 1 from account 0 to account 1, between heartbeats at 10 and 13. */
class ListTalliesTest {
  private static final Bank BANK = new Bank(1, 2, 200, 0, 5);
  private static final Heartbeat END = new Heartbeat(2, 2, 10);

  private final World world = new World(1);
  private final MisreadStore store = new MisreadStore(world, BANK);

  @Test
  void aLegThatWasFilledInLaterShowsThoughTheNextWriteHadCoveredIt() {
    assertThat(contradictsTheAudit(listed(true), () -> {})).isFalse();
    assertThat(contradictsTheAudit(listed(false), () -> {})).isTrue();
  }

  @Test
  void whatWasListedAroundAFailoverCountsForNothing() {
    assertThat(contradictsTheAudit(listed(false), () -> store.state = inTerm("2"))).isFalse();
  }

  private boolean contradictsTheAudit(Changes first, Runnable meanwhile) {
    SimNode node = world.start("auditor-1");
    List<FirstLists.Listing> told = new ArrayList<>();
    store.state = inTerm("1");
    ListTallies tallies =
        new ListTallies(
            BANK, new CopyCalls(store.connect(node), "primary"), node, told::addAll, 10);
    world.runUntil(tallies.checkTokens()::isDone, Duration.ofSeconds(1));
    tallies.take(List.of(first), true);
    meanwhile.run();
    world.runUntil(tallies.checkTokens()::isDone, Duration.ofSeconds(1));

    Tallier audit = new Tallier(BANK);
    audit.add(listed(true));
    return new FirstLists(0, told).contradict("primary", 10, 13, END, audit.result());
  }

  private static Changes listed(boolean whole) {
    Changes page = new Changes(8);
    page.add(11, 0, Decimal.bytes(100), Decimal.bytes(99));
    if (whole) {
      page.add(11, 1, Decimal.bytes(100), Decimal.bytes(101));
    }
    page.add(11, Streams.slotKey(1, 0, 64), null, "0 0 1 1".getBytes(US_ASCII));
    page.add(12, 0, Decimal.bytes(99), Decimal.bytes(98));
    page.add(12, 1, Decimal.bytes(whole ? 101 : 100), Decimal.bytes(102));
    page.add(12, Streams.slotKey(1, 1, 64), null, "1 0 1 1".getBytes(US_ASCII));
    page.add(13, Heartbeat.KEY, null, END.bytes());
    return page;
  }

  private static CopyState inTerm(String term) {
    return new CopyState("life", term, "", 0);
  }
}
