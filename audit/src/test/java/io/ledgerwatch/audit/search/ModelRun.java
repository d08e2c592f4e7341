package io.ledgerwatch.audit.search;

import static io.ledgerwatch.audit.search.ModelStore.COPIES;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.Replay;
import io.ledgerwatch.audit.evidence.UnreadableEvidenceException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A seed picks the copy, a bank of 8 hot accounts or a wide one, and dense or sparse versions. */
final class ModelRun {
  /** More seeds: {@code -Dseeds=400}. A multiple of 8 puts each bug on each copy of each bank. */
  static final int SEEDS = Integer.getInteger("seeds", 8);

  static final int COMMITS = 60;

  final ModelLoad load;
  final ModelAudit audit;
  final String copy;
  final String name;

  ModelRun(int seed) {
    this(seed, seed / 4 % 2 == 0 ? 8 : 500);
  }

  ModelRun(int seed, long accounts) {
    load = new ModelLoad(new Bank(seed, accounts, accounts * 100 + 3, 0.9, 5), seed % 3 == 0);
    audit = new ModelAudit(load);
    copy = COPIES.get(seed % 4);
    name = "seed " + seed + " on " + copy;
  }

  void windows(int count) {
    for (int i = 1; i <= count; i++) {
      load.transfers(load.random.nextInt(COMMITS));
      audit.window(i % 2 == 0);
    }
  }

  Long strike(ModelBug bug) {
    load.transfers(load.random.nextInt(COMMITS));
    return bug.strike(load, copy);
  }

  List<String> blamed(ModelBug bug) {
    return bug.onOneCopy
        ? List.of(copy)
        : COPIES.stream().filter(one -> !load.store.silent.contains(one)).toList();
  }

  Finding only(List<String> copies, Long version) {
    assertThat(audit.findings).as(name).hasSize(1);
    Finding finding = audit.findings.get(0);
    assertThat(finding.firstBadCommit()).as("%s: %s", name, finding).isEqualTo(version);
    assertThat(finding.copies()).as("%s: %s", name, finding).isEqualTo(copies);
    assertThat(finding.goodThrough()).isLessThan(finding.badAt());
    assertReplays(finding);
    return finding;
  }

  void assertReplays(Finding finding) {
    try {
      List<Finding> again = Replay.of(Evidence.parse(audit.evidence.get(finding.id()))).findings();
      assertThat(again).as(name).isNotEmpty();
      assertThat(again.get(0))
          .usingRecursiveComparison()
          .ignoringFields("count", "reportedAt", "namedAt", "steps", "check", "joined")
          .isEqualTo(finding);
    } catch (UnreadableEvidenceException e) {
      throw new AssertionError(e);
    }
  }

  static Stream<ModelRun> runs() {
    return IntStream.range(0, SEEDS).mapToObj(ModelRun::new);
  }
}
