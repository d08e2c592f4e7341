package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.wire.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeedsTest {
  @Test
  void inAnyOrderAndHoweverManyFollowAFaultIsInForceUntilItsUndoIsHeardOf() {
    Deed ended = Deed.begun(0, 1, "member-1", 5, 0).with(Deed.Undo.OWED);
    Deed left = Deed.begun(0, 1, "member-2", 5, 0).with(Deed.Undo.OWED);
    List<Deed> records =
        new ArrayList<>(List.of(ended, ended.seen(""), ended.with(Deed.Undo.DONE), left));
    for (int i = 1; i <= 300; i++) {
      Deed kill = Deed.begun(1, 2 * i, "log-1", 10L * i, 0);
      records.addAll(List.of(kill.seen(""), kill.seen("").endedAt(10 * i + 5)));
    }
    Deeds whole = Deeds.NONE.merge(Deeds.of(records));
    assertThat(whole.inForce()).containsExactly(left);
    assertThat(whole.applied()).containsExactly(0, 1);
    assertThat(whole.applications()).hasSizeLessThan(70);

    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      Collections.shuffle(records, random);
      assertThat(records.stream().map(one -> Deeds.of(List.of(one))).reduce(Deeds::merge))
          .contains(whole);
    }
    String sent = Json.MAPPER.writeValueAsString(Facts.of(whole));
    assertThat(Json.MAPPER.readValue(sent, Facts.class).part(Deeds.NONE)).isEqualTo(whole);
  }
}
