package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.loss.CopySource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row that reads have given wrong for seconds. On a copy that is known to misread, it is called
 * damaged only if it is still wrong once the misread rows are the same as on another copy.
 */
final class LastingRow implements Rereads.Claim {
  private static final int MAX_MISREAD = 16;

  /** A wrong answer of the copy. */
  private record Misread(long key, @Nullable String got) {}

  /** A row on the copy, and on the others that answered. */
  private record Answer(@Nullable String value, List<@Nullable String> elsewhere) {
    boolean isShared() {
      return elsewhere.contains(value);
    }
  }

  private final CopySource source;
  private final RowExhibit row;
  private final RowExhibit.Observation last;
  private boolean cleared;

  LastingRow(CopySource source, RowExhibit row) {
    this.source = source;
    this.row = row;
    last = row.observations().get(row.observations().size() - 1);
  }

  @Override
  public boolean isInDoubt() {
    return !cleared && !Rereads.wrongReads(source, row.copy()).isEmpty();
  }

  @Override
  public CompletableFuture<?> ask() {
    if (!isInDoubt()) {
      return completedFuture(null);
    }
    return Futures.all(
            Rereads.wrongReads(source, row.copy()).stream()
                .flatMap(LastingRow::answers)
                .distinct()
                .limit(MAX_MISREAD)
                .map(this::isOver)
                .toList())
        .thenCompose(
            over ->
                read(row.key())
                    .thenAccept(now -> now.ifPresent(one -> take(one, !over.contains(false)))));
  }

  private void take(Answer now, boolean recovered) {
    String value = now.value();
    // With no history, the value that was due was itself worked out from the wrong reads.
    cleared =
        !Objects.equals(value, last.value())
            || (now.isShared() && !source.auditors().layout().listsCommits(row.copy()));
    if (recovered && !cleared) {
      RowExhibit.Observation again =
          new RowExhibit.Observation(
              RowExhibit.Source.RECOVERED_READ, last.copy(), last.position(), last.exact(), value);
      source.keeper().facts().filings().stream()
          .filter(filing -> filing.exhibit().equals(row))
          .forEach(
              filing ->
                  source
                      .keeper()
                      .file(
                          List.of(row.with(List.of(again))),
                          filing.check(),
                          filing.reportedAt(),
                          filing.steps()));
    }
  }

  /**
   * A row that may be damaged itself, or that no other copy gives, need only read otherwise now.
   */
  private CompletableFuture<Boolean> isOver(Misread misread) {

    boolean suspect =
        source
            .filed(RowExhibit.class)
            .anyMatch(
                one ->
                    one.key() == misread.key()
                        && source.keeper().judge().anomalies(one).stream()
                            .noneMatch(found -> found.kind() == Kind.WRONG_READ));
    return read(misread.key())
        .thenApply(
            answer ->
                answer
                    .filter(
                        now ->
                            (suspect || now.elsewhere().isEmpty())
                                ? !Objects.equals(now.value(), misread.got())
                                : now.isShared())
                    .isPresent());
  }

  private CompletableFuture<Optional<Answer>> read(long key) {
    return source
        .row(row.copy(), key)
        .thenCombine(
            Futures.all(
                source.store().copies().stream()
                    .filter(copy -> !copy.equals(row.copy()))
                    .map(copy -> source.row(copy, key))
                    .toList()),
            (own, others) ->
                own.map(
                    value ->
                        new Answer(
                            Text.of(value, 0),
                            others.stream()
                                .flatMap(Optional::stream)
                                .<@Nullable String>map(one -> Text.of(one, 0))
                                .toList())));
  }

  private static Stream<Misread> answers(Exhibit exhibit) {
    if (exhibit instanceof ReadsExhibit reads) {
      return reads.reads().rows().stream().map(one -> new Misread(one.key(), one.got()));
    } else if (exhibit instanceof RowExhibit wrong) {
      return wrong.observations().stream()
          .filter(one -> one.source() == RowExhibit.Source.READ)
          .limit(1)
          .map(one -> new Misread(wrong.key(), one.value()));
    }
    return exhibit instanceof StoredRowExhibit slot
        ? Stream.of(new Misread(slot.key(), slot.held()))
        : Stream.empty();
  }
}
