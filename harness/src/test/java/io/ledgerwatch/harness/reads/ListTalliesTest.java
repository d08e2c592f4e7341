package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two transfers each move 1 from account 0 to account 1, between heartbeats at 10 and 13. */
class ListTalliesTest {
  private static final Bank BANK = new Bank(1, 2, 200, 0, 5);
  private static final Heartbeat END = new Heartbeat(2, 2, 10);

  private final World world = new World(1);
  private final MisreadStore store = new MisreadStore(world, BANK);
  private Changes second = listed(true);
  private boolean unbroken = true;
  private boolean inSlices;

  ListTalliesTest() {
    store.state = inTerm("1");
  }

  @Test
  void aLegThatWasFilledInLaterShowsThoughTheNextWriteHadCoveredIt() {
    assertThat(contradictsTheAudit(listed(true), () -> {})).isFalse();
    assertThat(contradictsTheAudit(listed(false), () -> {})).isTrue();
  }

  @Test
  void underAHeavyLoadATransferThatWasFilledInLaterShowsInAnyStep() {
    inSlices = true;

    assertThat(contradictsTheAudit(listed(true), () -> {})).isFalse();
    assertThat(contradictsTheAudit(without(11), () -> {})).isTrue();
    assertThat(contradictsTheAudit(without(12), () -> {})).isTrue();
  }

  @Test
  void whatWasListedAroundAFailoverCountsForNothing() {
    assertThat(contradictsTheAudit(listed(false), () -> store.state = inTerm("2"))).isFalse();
  }

  @Test
  void aTransferThatWasFilledInAtOnceShowsOnACopyThatGivesNoTokens() {
    store.state = CopyState.UNKNOWN;

    assertThat(contradictsTheAudit(listed(true), () -> {})).isFalse();
    assertThat(contradictsTheAudit(without(11), () -> {})).isTrue();
  }

  @Test
  void withNoTokensASilenceOrACommitThatWasTakenBackStandsForAFailover() {
    store.state = CopyState.UNKNOWN;
    Changes otherBranch = without(11);
    otherBranch.add(11, Streams.slotKey(2, 0, 64), null, "0 0 1 1".getBytes(US_ASCII));

    assertThat(contradictsTheAudit(otherBranch, () -> {})).isFalse();
    unbroken = false;
    assertThat(contradictsTheAudit(without(11), () -> {})).isFalse();
  }

  @Test
  void noFailoverExplainsWhatIsStillMissingOnceTheHeartbeatShows() {
    second = without(11);

    assertThat(contradictsTheAudit(without(11), () -> store.state = inTerm("2"))).isTrue();
  }

  private boolean contradictsTheAudit(Changes first, Runnable meanwhile) {
    SimNode node = world.start("auditor-1");
    Store listsAgain =
        new ForwardingStore(store.connect(node)) {
          @Override
          public Optional<RowHistory> history() {
            return Optional.of(
                (copy, range, after, through, pages) ->
                    CompletableFuture.completedFuture(second).thenAccept(pages));
          }
        };
    List<FirstLists.Listing> told = new ArrayList<>();
    Area area = new Area("primary", List.of(KeyRange.ALL), 0, 1, Map.of());
    CopyCalls copy = new CopyCalls(listsAgain, "primary", area.partitions());
    ListTallies tallies =
        new ListTallies(Specs.of(BANK, 1, 1, 1, 1, 3), area, copy, node, told::addAll, 0);
    // The first heartbeat has the tokens asked for, and the next begins the stretch.
    for (long position = 8; position <= 10; position++) {
      Changes page = new Changes(1);
      page.add(position, Heartbeat.KEY, null, new Heartbeat(1, position, 1).bytes());
      tallies.take(List.of(page), position - 1, position, true, true);
      world.run(Duration.ofMillis(40));
    }
    told.clear();
    meanwhile.run();
    if (inSlices) {
      tallies.take(List.of(only(first, version -> version == 11)), 10, 11, false, unbroken);
      tallies.take(List.of(only(first, version -> version > 11)), 11, 13, false, unbroken);
    } else {
      tallies.take(List.of(first), 10, 13, true, unbroken);
    }
    world.run(Duration.ofSeconds(1));

    Tallier audit = new Tallier(BANK);
    audit.add(listed(true));
    assertThat(told)
        .extracting(FirstLists.Listing::stretch)
        .containsExactly(
            new FirstLists.Stretch("primary", 1, 10, 13, new Heartbeat(1, 10, 1), END));
    return told.get(0).sums().contradict(ListedSums.of(audit.result(), true));
  }

  private static Changes without(long commit) {
    return only(listed(true), version -> version != commit);
  }

  private static Changes only(Changes all, LongPredicate versions) {
    Changes rest = new Changes(8);
    IntStream.range(0, all.size())
        .filter(i -> versions.test(all.versions().get(i)))
        .forEach(i -> rest.add(all, i));
    return rest;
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
