package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks again for a list of changes that had only a part of a transfer. It was wrong if the second
 * list has all of it and more. If the second is the same, the commit itself is at fault, and the
 * audit finds it.
 *
 * @param commit the position of the commit that was not whole, or {@link #ANY}
 * @param listed all that the first list had of that commit, and the last change of each partition.
 *     A second list that lacks one shows that a failover came between the partitions' answers
 */
record ListQuestion(long after, long through, long commit, List<Row> listed) implements Question {
  static final long ANY = 0;

  /** The changes of some pages, in the form in which a report names one that was left out. */
  static List<Row> rows(List<List<Changes>> partitions) {
    List<Row> rows = new ArrayList<>();
    for (Changes page : partitions.stream().flatMap(List::stream).toList()) {
      for (int i = 0; i < page.size(); i++) {
        String after = Text.of(page.after(), i);
        rows.add(new Row(How.SECOND_LIST, page.keys().get(i), page.versions().get(i), null, after));
      }
    }
    return rows;
  }

  @Override
  public Row read() {
    return listed.get(0);
  }

  @Override
  public String sentence(String copy) {
    return "A list of the changes of %s had only a part of the commit at its position %d, and no second list has shown why."
        .formatted(copy, commit);
  }

  @Override
  public CompletableFuture<Answer> ask(CopyCalls copy) {
    return Futures.all(
            copy.partitions().stream()
                .map(range -> copy.changes(range, after, through, Integer.MAX_VALUE))
                .toList())
        .thenApply(second -> judge(new LinkedHashSet<>(rows(second))));
  }

  private Answer judge(Set<Row> second) {
    if (!second.containsAll(listed)) {
      return Answer.Plain.EXCUSED;
    }
    listed.forEach(second::remove);
    second.removeIf(row -> commit != ANY && row.position() != commit);
    return second.isEmpty()
        ? Answer.Plain.STORED
        : new Answer.Contradicted(second.iterator().next());
  }
}
