package io.ledgerwatch.harness.facts;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.borrowed.EarlierSlots;
import java.util.Comparator;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that no follower had a slot of at the opening. If two leaders opened, either's will
 * do.
 *
 * @param free null until the followers have been read
 * @param used whether any of them had a slot
 */
public record RunEpochs(@Nullable EpochRange free, boolean used) implements Part<RunEpochs> {
  public static final RunEpochs NONE = new RunEpochs(null, false);

  private static final Comparator<RunEpochs> ORDER =
      Comparator.comparing(
          RunEpochs::free,
          Comparator.nullsFirst(
              Comparator.comparingInt(EpochRange::size).thenComparingInt(EpochRange::above)));

  /**
   * The epochs that streams may have, or null while that is not known.
   *
   * @param own those of the run, if it has no follower
   */
  public static @Nullable EpochRange of(Store store, Facts facts, EpochRange own) {
    EpochRange free = EarlierSlots.holders(store).isEmpty() ? own : facts.part(NONE).free;
    return free == null
        ? null
        : free.having(streams(facts).mapToInt(Streams::epoch).max().orElse(0));
  }

  /** The streams that the audit or a witness remembers, whatever the log and the store do. */
  private static Stream<Long> streams(Facts facts) {
    Witnesses witnesses = facts.part(Witnesses.NONE);
    Stream<Long> audited =
        Stream.ofNullable(facts.progress())
            .map(Progress::join)
            .flatMap(join -> Stream.of(join.streams().keySet(), join.retired().keySet()))
            .flatMap(Set::stream);
    return Stream.of(
            audited,
            witnesses.marks().stream().map(Transfer::stream),
            witnesses.outlived().stream().map(TransferId::stream))
        .flatMap(some -> some);
  }

  public boolean mayBeLeftOver(long slot) {
    int epoch = Streams.epoch(Streams.ofSlotKey(slot));
    return free == null || (used && (epoch <= free.above() || epoch > free.through()));
  }

  @Override
  public RunEpochs merge(RunEpochs other) {
    return new RunEpochs(BinaryOperator.maxBy(ORDER).apply(this, other).free, used || other.used);
  }
}
