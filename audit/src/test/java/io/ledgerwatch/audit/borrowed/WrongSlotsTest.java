package io.ledgerwatch.audit.borrowed;

import static io.ledgerwatch.audit.borrowed.BorrowedHistoryTest.departures;
import static io.ledgerwatch.audit.borrowed.BorrowedHistoryTest.follow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.copy.Model;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** An atomic follower with neither history nor old reads. */
class WrongSlotsTest {
  private static final CopyKind ATOMIC = new CopyKind(CopyKind.History.NONE, false, true, true);

  @Test
  void aWrongReceiptIsListedInPlaceOfTheRightOne() {
    List<UnaryOperator<String>> distortions =
        List.of(
            text -> text + "7",
            text -> text.replaceFirst(" ", " 1"),
            text -> "9999" + text,
            text -> "nonsense",
            text -> text.replaceFirst(" .*", " 0 0 0"));
    for (int seed = 0; seed < 2 * distortions.size(); seed++) {
      UnaryOperator<String> distort = distortions.get(seed % distortions.size());
      Model model = new Model(seed, 512, ATOMIC);
      List<String> expected = new ArrayList<>();
      model.source.listeners.add(
          commit -> {
            model.apply(commit);
            if (model.clock.now > 400 && expected.isEmpty() && commit.transfer() != null) {
              long slot =
                  Streams.slotKey(commit.transfer().stream(), commit.transfer().sequence(), 512);
              String right = commit.after().get(slot);
              model.rows.put(slot, distort.apply(right));
              expected.add(commit.position() + " " + slot + " " + distort.apply(right));
              expected.add(commit.position() + " " + slot + " " + right);
            }
          });
      Store store = model.uniform();
      model.clock.pass(1100);
      long heartbeat = model.source.lastHeartbeat();
      follow(model, store, heartbeat);
      assertThat(departures(model, store, heartbeat)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void slotsThatWereUsedAgainOrFencedBeforeTheLookAreRight() {
    for (int seed = 0; seed < 6; seed++) {
      Model model = new Model(seed, 8, ATOMIC);
      model.source.sharesPositions = seed % 2 == 0;
      model.feedInOrder(seed * 150);
      Store store = model.uniform();
      model.clock.pass(9000);
      model.clock.pass(seed * 700L);
      long heartbeat = model.source.lastHeartbeat();
      follow(model, store, heartbeat);
      assertThat(departures(model, store, heartbeat)).as("seed %d", seed).isEmpty();
    }
  }
}
