package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.harness.facts.FaultRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultRecordFileTest {
  private static final FaultRecords FIRST = FaultRecords.of(FaultRecords.Step.HOOK_BEGUN);
  private static final FaultRecords SECOND = FaultRecords.of(FaultRecords.Step.HOOK_ENDED);

  @TempDir Path dir;

  @Test
  void aLineThatWasNeverFinishedIsDroppedAndADamagedOneBarsAPass() throws IOException {
    RunFolder folder = new RunFolder(dir);
    Path path = Files.createDirectory(folder.state()).resolve("deeds.jsonl");
    try (FaultRecordFile file = new FaultRecordFile(folder)) {
      file.append(List.of(FIRST));
    }
    Files.writeString(path, "{\"deeds\":[" + "1,".repeat(200), StandardOpenOption.APPEND);
    try (FaultRecordFile file = new FaultRecordFile(folder)) {
      assertThat(file.found()).containsExactly(FIRST);
      long size = Files.size(path);
      file.append(List.of(SECOND));
      assertThat(path).as("a full disk would have taken it").hasSize(size);
    }
    assertThat(FaultRecordFile.read(folder)).containsExactly(FIRST, SECOND);

    Files.writeString(path, Files.readString(path).replaceFirst("steps", "stops"));
    assertThat(FaultRecords.merged(FaultRecordFile.read(folder)).reasons())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.INTERNAL_ERROR);
  }

  @Test
  void aLineOfAnEarlierReleaseIsWhole() throws IOException {
    RunFolder folder = new RunFolder(dir);
    Files.writeString(
        Files.createDirectory(folder.state()).resolve("deeds.jsonl"),
        """
        {"part":"deeds","deeds":[],"applied":[],"reasons":[],"steps":["HOOK_BEGUN"],"pulse":0}
        """);
    assertThat(FaultRecordFile.read(folder)).containsExactly(FIRST);
  }
}
