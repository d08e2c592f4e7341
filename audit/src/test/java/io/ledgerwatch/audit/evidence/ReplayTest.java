package io.ledgerwatch.audit.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.testing.KnownIssue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The samples are from real runs, in format 1. They must stay readable. */
class ReplayTest {
  @TempDir Path dir;

  @Test
  void aStoredTornCommitReplays() throws Exception {
    Replay replay = Replay.of(zip(sample("torn-on-primary")));
    assertThat(replay.findings()).containsExactly(replay.reported());
    assertThat(Explanation.of(replay.findings().get(0)))
        .containsExactly(
            "On primary, at version 6838, only part of a transfer is applied.",
            "First bad commit: 6838.",
            "Transfer w8-1-230: 1 from account 43081 to account 57119, committed at 6838.",
            "Account 43081 should have 100. It has 101 on primary; 100 on replica-1, replica-2 and"
                + " follower.");
  }

  @Test
  void withTheTornRowsMendedItFindsNothing() throws Exception {
    Evidence torn = Evidence.parse(sample("torn-on-primary"));
    Filing first = torn.filings().get(0);
    StepExhibit bad = (StepExhibit) first.exhibit();
    StepExhibit good = (StepExhibit) torn.filings().get(1).exhibit();
    assertThat(bad.copy()).isEqualTo("primary");
    Exhibit mended =
        new StepExhibit(
            bad.copy(),
            bad.grain(),
            bad.position(),
            bad.commit(),
            bad.keys(),
            good.changes(),
            bad.peers(),
            bad.logged());
    List<Filing> healthy = new ArrayList<>(torn.filings());
    healthy.set(
        0, new Filing(mended, first.check(), first.reportedAt(), first.namedAt(), first.steps()));

    String json =
        new Evidence(Evidence.FORMAT, torn.reported(), torn.setting(), torn.coverage(), healthy)
            .toJson();

    assertThat(Replay.of(zip(json)).findings()).isEmpty();
  }

  @Test
  void rotReplaysUntilItsRowIsMended() throws Exception {
    String rot = sample("rot-on-primary");
    assertThat(Replay.of(zip(rot)).findings())
        .extracting(Finding::copies)
        .containsExactly(List.of("primary"));
    String mended = rot.replace("\"value\" : \"101\"", "\"value\" : \"100\"");
    assertThat(Replay.of(zip(mended)).findings()).isEmpty();
  }

  @Test
  void whatTheRunReportedIsNotBelieved() throws Exception {
    String forged =
        sample("torn-on-primary")
            .replace("\"firstBadCommit\" : \"6838\"", "\"firstBadCommit\" : \"5\"");
    Replay replay = Replay.of(zip(forged));
    assertThat(replay.reported().firstBadCommit()).isEqualTo(5);
    assertThat(replay.findings()).extracting(Finding::firstBadCommit).containsExactly(6838L);
  }

  /** The release that wrote format 1 made these on its model store: one for each kind and shape. */
  @Test
  void everyShapeOfFormatOneGivesItsCommitAndCopiesAgain() throws Exception {
    int files = 0;
    try (ZipInputStream samples =
        new ZipInputStream(ReplayTest.class.getResourceAsStream("format-1.zip"))) {
      for (ZipEntry entry = samples.getNextEntry();
          entry != null;
          entry = samples.getNextEntry(), files++) {
        Evidence migrated = Evidence.parse(new String(samples.readAllBytes(), UTF_8));
        Replay replay = Replay.of(migrated);
        // A file may also show a second bug that the old rules joined to the first.
        assertThat(replay.findings())
            .as(entry.getName())
            .usingRecursiveFieldByFieldElementComparatorOnFields("firstBadCommit", "copies")
            .contains(replay.reported());
        assertThat(Replay.of(Evidence.parse(migrated.toJson()))).isEqualTo(replay);
      }
    }
    assertThat(files).isGreaterThan(25);
  }

  @Test
  void aMisplacedCommitsOwnWriteIsNotCalledTheRightBalance() throws Exception {
    Replay replay = formatOne("misplaced-commit");
    assertThat(rightBalances(replay.findings().get(0)))
        .isSubsetOf(rightBalances(replay.reported()));
  }

  @Test
  @KnownIssue(
      value = "an exhibit of one transfer lacks the others that belong at its version",
      failsWith = "39 has 99.*but was: \\[]")
  void aMisplacedCommitsEntryGivesTheRightBalances() throws Exception {
    Replay replay = formatOne("misplaced-commit");
    assertThat(rightBalances(replay.findings().get(0))).isEqualTo(rightBalances(replay.reported()));
  }

  @Test
  void whatOnlyTheOldReleaseWorkedOutIsStillTold() throws Exception {
    Replay misplaced = formatOne("misplaced-commit");
    assertThat(Explanation.beyond(misplaced.reported(), misplaced.findings()))
        .anyMatch(line -> line.startsWith("Account 39 should have 99."));
    Replay aborted = formatOne("aborted-commit");
    assertThat(Explanation.beyond(aborted.reported(), aborted.findings())).isEmpty();
  }

  private static List<String> rightBalances(Finding finding) {
    return finding.accounts().stream()
        .filter(one -> one.expected() != null)
        .map(one -> one.account() + " has " + one.expected())
        .toList();
  }

  private static Replay formatOne(String kind) throws Exception {
    try (ZipInputStream samples =
        new ZipInputStream(ReplayTest.class.getResourceAsStream("format-1.zip"))) {
      while (samples.getNextEntry() != null) {
        Replay replay = Replay.of(Evidence.parse(new String(samples.readAllBytes(), UTF_8)));
        if (replay.reported().id().startsWith(kind)) {
          return replay;
        }
      }
    }
    throw new IllegalArgumentException(kind);
  }

  @Test
  void aSmallZipOfEndlessObjectsIsRefused() throws Exception {
    assertRefused(zip("{\"format\":2,\"x\":[" + "{},".repeat(20_000_000) + "{}]}"), "oken count");
  }

  @Test
  void listsThatAreComparedWithThemselvesAreBounded() throws Exception {
    Evidence torn = Evidence.parse(sample("torn-on-primary"));
    List<Filing> many = Collections.nCopies(1001, torn.filings().get(0));
    assertRefused(
        zip(
            new Evidence(Evidence.FORMAT, torn.reported(), torn.setting(), torn.coverage(), many)
                .toJson()),
        "over 1000");
  }

  @Test
  void evidenceSavedOnWindowsReadsTheSame() throws Exception {
    String saved = "\uFEFF" + sample("torn-on-primary").replace("\n", "\r\n");
    assertThat(Replay.of(zip(saved)).findings()).hasSize(1);
  }

  @Test
  void aBadFileIsRefusedWithItsCause() throws Exception {
    String json = sample("torn-on-primary");
    assertRefused(dir.resolve("none.zip"), "no such file");
    assertRefused(dir, "a folder, a pipe or a device");
    assertRefused(Files.writeString(dir.resolve("text.zip"), json), "no zip file");
    assertRefused(zip(json.replace("\"format\" : 1", "\"format\" : 3")), "format 3");
    assertRefused(zip("[]"), "no format version");
    assertRefused(zip(json.substring(0, 900)), "damaged");
    assertRefused(zip(json.replace("\"reads\"", "\"reeds\"")), "damaged");
    assertRefused(
        zip(
            json.replace("\"later\" : [ ]", "\"later\" : null")
                .replace("\"logged\" : [", "\"logged\" : [ null, ")),
        "incomplete");
  }

  @Test
  void noChangedByteGivesAnotherFinding() throws Exception {
    Path zip = zip(sample("torn-on-primary"));
    Replay whole = Replay.of(zip);
    byte[] bytes = Files.readAllBytes(zip);
    int refused = 0;
    for (int at = 0; at < bytes.length; at += 3) {
      byte[] damaged = bytes.clone();
      damaged[at] ^= 0x55;
      try {
        assertThat(Replay.of(Files.write(dir.resolve(at + ".zip"), damaged))).isEqualTo(whole);
      } catch (UnreadableEvidenceException expected) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(bytes.length / 3 / 2);
  }

  private static void assertRefused(Path file, String cause) {
    assertThatThrownBy(() -> Replay.of(file))
        .isInstanceOf(UnreadableEvidenceException.class)
        .hasMessageContaining(cause);
  }

  private Path zip(String json) throws IOException {
    Path zip = dir.resolve("evidence/violation.zip");
    EvidenceFile.write(zip, json, Map.of("plan.toml", "seed = 1\n"));
    return zip;
  }

  private static String sample(String name) throws IOException {
    try (InputStream in = ReplayTest.class.getResourceAsStream(name + ".json")) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
