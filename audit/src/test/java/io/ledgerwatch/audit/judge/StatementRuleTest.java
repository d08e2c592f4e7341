package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.BankStatement.Answer;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.Replay;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PathsExhibit;
import io.ledgerwatch.audit.exhibit.StatementExhibit;
import io.ledgerwatch.audit.exhibit.SumExhibit;
import io.ledgerwatch.audit.exhibit.TableExhibit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatementRuleTest {
  private static Exhibit sum(String copy, long accounts, String sum, long after, long through) {
    return new SumExhibit(copy, "select\033", 0, accounts, sum, after, through);
  }

  /** Each must replay from its own evidence. */
  private static List<Finding> findings(Exhibit... exhibits) throws Exception {
    SearchExtent extent = SearchExtent.through(Set.copyOf(Court.COPIES), 1000);
    List<Finding> found = new ArrayList<>();
    for (Grouping.Entry entry :
        Grouping.entries(
            new Judge(Court.PLAIN),
            Stream.of(exhibits)
                .map(one -> new Filing(one, Check.SUM, Instant.EPOCH, Instant.EPOCH, List.of()))
                .toList(),
            extent)) {
      Evidence saved = Evidence.parse(Evidence.of(Court.PLAIN, extent, entry).toJson());
      assertThat(Replay.of(saved).findings()).containsExactly(entry.finding());
      found.add(entry.finding());
    }
    return found;
  }

  @Test
  void theSumAndTheCountMustBothBeTheBanks() throws Exception {
    assertThat(Court.ruling(sum("a", 100, "10000", 4, 5))).isEmpty();
    assertThat(findings(sum("a", 100, "10000", 4, 5))).isEmpty();
    assertThat(Court.only(sum("a", 101, "10000", 4, 5)).kind()).isEqualTo(Kind.WRONG_READ);
    assertThat(Court.only(sum("a", 100, "10000.5", 4, 5)).copies()).containsExactly("a");
  }

  @Test
  void allWrongSumsAreOneEntryWithBounds() throws Exception {
    List<Finding> all = findings(sum("a", 100, "9999", 30, 70), sum("c", 100, "10007", 40, 60));

    assertThat(all).hasSize(1);
    Finding found = all.get(0);
    assertThat(found.copies()).containsExactly("a", "c");
    assertThat(found.firstBadCommit()).isNull();
    assertThat(List.of(found.goodThrough(), found.badAt(), found.count()))
        .containsExactly(30L, 60L, 2L);
    assertThat(found.summary()).contains("c gave 10007 in 100 accounts").endsWith("select?");
  }

  private static Exhibit stated(String name, String copy, long through, String... rows) {
    return new StatementExhibit(
        name,
        copy,
        Stream.of(rows).map(one -> new Answer("ask\n" + one + "\033", one)).toList(),
        through);
  }

  @Test
  void answersThatAgreeAreNoFinding() throws Exception {
    assertThat(findings(stated("counts", "a", 50, "(7)", "(7)"), stated("none", "b", 50)))
        .isEmpty();
  }

  @Test
  void eachStatementWhoseAnswersDifferIsOneEntryOverAllCopies() throws Exception {
    List<Finding> all =
        findings(
            stated("counts", "c", 70, "(1)", "(2)"),
            stated("counts", "a", 50, "(7)", "(7)", "(6)"),
            stated("totals", "b", 60, "(3)", "no row"));

    assertThat(all)
        .extracting(Finding::id)
        .containsExactlyInAnyOrder("wrong-statement-counts", "wrong-statement-totals");
    Finding counts = all.stream().filter(one -> one.count() == 2).findFirst().orElseThrow();
    assertThat(counts.copies()).containsExactly("a", "c");
    assertThat(List.of(counts.goodThrough(), counts.badAt())).containsExactly(0L, 50L);
    assertThat(counts.summary())
        .contains("(7), and then (6).")
        .endsWith("the other from: ask (6)?");
  }

  /** The digests of the members a, b and so on, which are the same in each round. */
  private static Exhibit table(int rounds, String... digests) {
    Map<String, String> round = new TreeMap<>();
    for (int i = 0; i < digests.length; i++) {
      round.put(Court.COPIES.get(i), digests[i]);
    }
    return new TableExhibit("bank.entry", Collections.nCopies(rounds, round), 50);
  }

  @Test
  void aTableThatAgreesOrWasNotSeenAtRestIsNoFinding() throws Exception {
    assertThat(findings(table(TableExhibit.ROUNDS, "x", "x", "x"))).isEmpty();
    assertThat(findings(table(TableExhibit.ROUNDS - 1, "x", "y", "x"))).isEmpty();
  }

  @Test
  void aTableThatDiffersBlamesTheMembersOutsideTheMajority() throws Exception {
    Finding found = findings(table(TableExhibit.ROUNDS, "x", "y", "x")).get(0);

    assertThat(found.id()).isEqualTo("differing-table-bank-entry");
    assertThat(found.copies()).containsExactly("b");
    assertThat(found.summary()).endsWith("x on a and c; y on b.");
  }

  @Test
  void aTableOnWhichNoMajorityAgreesBlamesEveryMember() throws Exception {
    assertThat(findings(table(TableExhibit.ROUNDS, "x", "y")).get(0).copies())
        .containsExactly("a", "b");
  }

  @Test
  void aSumThroughARouterBlamesNoCopy() throws Exception {
    Finding found = findings(sum(null, 100, "9999", 4, 5)).get(0);

    assertThat(found.copies()).isEmpty();
    assertThat(found.summary()).contains("the store gave 9999");
  }

  @Test
  void aSumLeavesAnEarlierFaultsEntryAsItWas() throws Exception {
    Exhibit damage = new PathsExhibit("b", 40, 50, List.of(new Snapshots.Mismatch(1, "5", "6")));

    assertThat(findings(damage, sum("a", 100, "1", 30, 41))).isEqualTo(findings(damage));
    assertThat(findings(damage, sum("a", 100, "1", 30, 40)))
        .hasSize(2)
        .containsAll(findings(damage));
  }
}
