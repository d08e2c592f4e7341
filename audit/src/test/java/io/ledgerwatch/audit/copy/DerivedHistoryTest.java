package io.ledgerwatch.audit.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DerivedHistoryTest {
  private static final CopyKind OLD_READS = CopyKind.MEMBER.with(History.NONE);
  private static final KeyRange ACCOUNTS = KeyRange.table(Keys.ACCOUNTS);

  /** A ring of four slots turns several times in a window. */
  private static Model model(int seed) {
    Model model = new Model(seed, seed % 2 == 0 ? 4 : 512, OLD_READS);
    if (seed % 4 >= 2) {
      model.promises = Set.of();
    }
    model.clock.pass(510);
    return model;
  }

  /** The positions at which the accounts' net changes are not those of the receipts. */
  private static Set<Long> unsound(Changes changes) {
    Map<List<Long>, Long> rest = new HashMap<>();
    for (int i = 0; i < changes.size(); i++) {
      long at = changes.versions().get(i);
      Receipt receipt = Receipt.read(changes.after(), i);
      if (ACCOUNTS.contains(changes.keys().get(i))) {
        rest.merge(
            List.of(at, changes.keys().get(i)),
            Decimal.read(changes.after(), i) - Decimal.read(changes.before(), i),
            Long::sum);
      } else if (receipt != null) {
        rest.merge(List.of(at, receipt.from()), receipt.amount(), Long::sum);
        rest.merge(List.of(at, receipt.to()), -receipt.amount(), Long::sum);
      }
    }
    rest.values().removeIf(amount -> amount == 0);
    return rest.keySet().stream().map(key -> key.get(0)).collect(Collectors.toSet());
  }

  private static List<String> receipts(Changes changes) {
    return IntStream.range(0, changes.size())
        .filter(
            i ->
                Optional.ofNullable(Receipt.read(changes.after(), i))
                    .filter(one -> !one.fences())
                    .isPresent())
        .mapToObj(i -> changes.keys().get(i) + ": " + Model.text(changes.after(), i))
        .sorted()
        .toList();
  }

  private static Changes real(Model model, KeyRange range, long after, long through) {
    return model.clock.await(
        new Copy.Plain(model, "primary").changes(WantedRows.all(range), after, through));
  }

  @Test
  void aSoundWindowHasEveryReceiptAndLeadsFromOneEndToTheOther() {
    for (int seed = 0; seed < 40; seed++) {
      Model model = model(seed);
      model.source.sharesPositions = seed % 3 == 0;
      long after = model.source.lastHeartbeat();
      model.clock.pass(750);
      long through = model.source.lastHeartbeat();
      Store store = model.uniform();
      Changes changes = model.listed(store, KeyRange.ALL, after, through).orElseThrow();
      assertThat(unsound(changes)).as("seed %d", seed).isEmpty();
      assertThat(receipts(changes))
          .isNotEmpty()
          .isEqualTo(receipts(real(model, KeyRange.ALL, after, through)));
      Map<Long, String> rows = model.source.at(after);
      for (int i = 0; i < changes.size(); i++) {
        assertThat(rows.put(changes.keys().get(i), Model.text(changes.after(), i)))
            .isEqualTo(Model.text(changes.before(), i));
      }
      assertThat(rows).isEqualTo(model.source.at(through));
      KeyRange slot = KeyRange.single(changes.keys().get(0));
      assertThat(model.listed(store, slot, after, through).orElseThrow().versions().toArray())
          .containsExactly(
              LongStream.of(real(model, slot, after, through).versions().toArray())
                  .distinct()
                  .toArray());
      KeyRange marker = KeyRange.single(Source.HEARTBEAT);
      assertThat(model.listed(store, marker, after, through).orElseThrow().versions().toArray())
          .hasSize(3)
          .isEqualTo(real(model, marker, after, through).versions().toArray());
    }
  }

  @Test
  void aBadCommitStandsAloneAtItsPosition() {
    for (int seed = 0; seed < 40; seed++) {
      Model model = model(seed);
      long after = model.source.lastHeartbeat();
      model.clock.pass(model.clock.random.nextInt(200));
      List<Long> struck = new ArrayList<>();
      model.source.bug =
          writes -> {
            if (struck.size() < 2) {
              writes.remove(writes.keySet().iterator().next());
              struck.add(model.source.newest());
            }
          };
      model.clock.pass(500);
      Changes changes =
          model
              .listed(model.uniform(), KeyRange.ALL, after, model.source.lastHeartbeat())
              .orElseThrow();
      assertThat(unsound(changes)).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(struck);
    }
  }

  @Test
  void tearsThatHealWithinTheWindowAreMetBySamples() {
    for (int seed = 0; seed < 8; seed++) {
      Model model = model(seed);
      long after = model.source.lastHeartbeat();
      model.source.bug =
          writes -> {
            long debited = writes.keySet().iterator().next();
            Map<Long, String> late = Map.of(debited, writes.remove(debited));
            model.clock.after(0, () -> model.source.write(late));
          };
      model.clock.pass(250);
      Changes changes =
          model
              .listed(model.uniform(), KeyRange.ALL, after, model.source.lastHeartbeat())
              .orElseThrow();
      assertThat(unsound(changes)).as("seed %d", seed).isNotEmpty();
    }
  }

  @Test
  void anOverwrittenSlotIsNotGuessedAtWhileTheLogIsOutOfReach() {
    Model model = model(0);
    model.source.locked.addAll(
        model.source.rows.tailMap(KeyRange.table(Keys.RECEIPTS).from()).keySet());
    assertThat(model.listed(model.uniform(), ACCOUNTS, 1, model.source.lastHeartbeat())).isEmpty();
  }
}
