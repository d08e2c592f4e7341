package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.AppliedFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultRecordBookTest {
  private final Plan plan =
      PlanFile.of("plan", "faults = [{at='1s', action='kill', target='worker', for='1s'}]").plan();

  @TempDir Path dir;

  @Test
  void aHostKeepsOthersDeedsInOneSmallRecordAndReportsEveryNode() throws IOException {
    RunFolder folder = new RunFolder(dir);
    Files.createDirectory(folder.state());
    List<String> nodes = IntStream.rangeClosed(1, 300).mapToObj(i -> "worker-" + i).toList();
    List<FaultRecord> deeds =
        nodes.stream().map(node -> FaultRecord.begun(0, 1, node, 1000, 0).seen("")).toList();
    List<FaultRecord> ended = deeds.stream().map(deed -> deed.endedAt(2000)).toList();
    List<AppliedFault> told = new ArrayList<>();
    try (FaultRecordBook book = new FaultRecordBook(folder, plan)) {
      book.note(FaultRecords.of(deeds.subList(0, 1)));
      for (int poll = 0; poll < 10; poll++) {
        book.note(book.known().merge(FaultRecords.of(ended.subList(1, 300))));
      }
      book.tellFaults(told::add);
      book.note(FaultRecords.of(ended.subList(0, 1)));
    }
    FaultRecordBook.read(List.of(folder), plan, FaultRecords.NONE, told::add);

    assertThat(told)
        .containsExactly(
            new AppliedFault(1, "kill", nodes, 1000, null, ""),
            new AppliedFault(1, "kill", nodes, 1000, 2000L, ""));
    assertThat(Files.size(folder.state().resolve("deeds.jsonl"))).isLessThan(2000);
  }
}
