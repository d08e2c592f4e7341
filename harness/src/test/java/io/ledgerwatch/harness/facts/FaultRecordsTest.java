package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.wire.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultRecordsTest {
  @Test
  void inAnyOrderAndHoweverManyFollowAFaultIsInForceUntilItsUndoIsHeardOf() {
    FaultRecord ended = FaultRecord.begun(0, 1, "member-1", 5, 0).with(FaultRecord.Undo.OWED);
    FaultRecord left = FaultRecord.begun(0, 1, "member-2", 5, 0).with(FaultRecord.Undo.OWED);
    List<FaultRecord> records =
        new ArrayList<>(List.of(ended, ended.seen(""), ended.with(FaultRecord.Undo.DONE), left));
    for (int i = 1; i <= 300; i++) {
      FaultRecord kill = FaultRecord.begun(1, 2 * i, "log-1", 10L * i, 0);
      records.addAll(List.of(kill.seen(""), kill.seen("").endedAt(10 * i + 5)));
    }
    FaultRecords whole = FaultRecords.NONE.merge(FaultRecords.of(records));
    assertThat(whole.inForce()).containsExactly(left);
    assertThat(whole.applied()).containsExactly(0, 1);
    assertThat(whole.applications()).hasSizeLessThan(70);

    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      Collections.shuffle(records, random);
      assertThat(
              records.stream()
                  .map(one -> FaultRecords.of(List.of(one)))
                  .reduce(FaultRecords::merge))
          .contains(whole);
    }
    String sent = Json.MAPPER.writeValueAsString(Facts.of(whole));
    assertThat(Json.MAPPER.readValue(sent, Facts.class).part(FaultRecords.NONE)).isEqualTo(whole);
  }

  @Test
  void oneHostsUndoClearsNoOtherHostsDebtAndALaterOneEndsTheEarlier() {
    FaultRecord first = FaultRecord.begun(0, 1, "log-1", 5, 0).with(FaultRecord.Undo.OWED);
    FaultRecord other = FaultRecord.begun(0, 1, "log-2", 5, 0).with(FaultRecord.Undo.OWED);
    FaultRecord again = FaultRecord.begun(0, 2, "log-2", 9, 0).with(FaultRecord.Undo.OWED);
    FaultRecords known =
        FaultRecords.NONE.merge(FaultRecords.of(List.of(first.with(FaultRecord.Undo.DONE))));

    known = known.merge(FaultRecords.of(List.of(other)));
    assertThat(known.inForce()).containsExactly(other);
    known = known.merge(FaultRecords.of(List.of(again)));
    assertThat(known.inForce()).containsExactly(again);
    assertThat(known.merge(FaultRecords.of(List.of(again.with(FaultRecord.Undo.DONE)))).inForce())
        .isEmpty();
  }

  @Test
  void aFaultOnAThousandNodesIsOneSmallRecordThatNamesThemAll() {
    List<FaultRecord> deeds =
        Stream.concat(Stream.of("a-01", "solo"), IntStream.range(1, 999).mapToObj(i -> "w-" + i))
            .map(node -> FaultRecord.begun(0, 1, node, 5, 7).seen("").endedAt(9))
            .toList();
    String sent = Json.MAPPER.writeValueAsString(FaultRecords.NONE.merge(FaultRecords.of(deeds)));

    assertThat(sent).hasSizeLessThan(1200);
    assertThat(Json.MAPPER.readValue(sent, FaultRecords.class).applications())
        .flatMap(Application::deeds)
        .isEqualTo(deeds);
  }

  @Test
  void theFactsOfAnEarlierReleaseKeepTheirDeeds() {
    String stored =
        """
        {"parts":[{"part":"deeds","deeds":[{"fault":0,"number":1,"node":"member-2","atMillis":5,
        "wallMillis":7,"applied":true,"undo":"OWED","untilMillis":null,"detail":"seen down"}],
        "applied":[0],"reasons":[],"steps":["FINISHED"],"pulse":3}]}""";
    Facts again =
        Json.MAPPER.readValue(
            Json.MAPPER.writeValueAsString(FactFiles.STORED.readValue(stored, Facts.class)),
            Facts.class);

    assertThat(again.part(FaultRecords.NONE).inForce())
        .containsExactly(
            FaultRecord.begun(0, 1, "member-2", 5, 7)
                .with(FaultRecord.Undo.OWED)
                .seen("seen down"));
    assertThat(again.part(FaultRecords.NONE).steps()).containsExactly(FaultRecords.Step.FINISHED);
  }
}
