package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Decides whether any more rows of the next commit can come. It has no clock. */
final class MissingRows {
  /** In offsets of the transaction topic, more than a connector has in flight when it dies. */
  private static final long IN_FLIGHT = 8192;

  private final List<Lane> lanes;
  private final Collection<OpenCommit> announced;
  private final BrokenLinks links;
  private final MovedRows moved;

  /** What only the brokers can tell. */
  interface Partitions {
    /** Whether compaction may have removed a record after the last one that was given. */
    boolean mayBeCompacted(Lane lane);

    /** Whether all has been read that the lane held when this commit's END was there. */
    boolean isReadAsFarAs(Lane lane, OpenCommit commit);

    /** Whether a reader that has left no notes may have given this commit already. */
    boolean mayHaveBeenRead(OpenCommit commit);
  }

  /** It only reads these, which an {@link Assembler} keeps up to date. */
  MissingRows(
      List<Lane> lanes, Collection<OpenCommit> announced, BrokenLinks links, MovedRows moved) {
    this.lanes = lanes;
    this.announced = announced;
    this.links = links;
    this.moved = moved;
  }

  /**
   * Whether the commit has all the rows that it will ever have.
   *
   * @throws IllegalArgumentException if the brokers may have removed the others
   */
  boolean isOver(NextCommit draft, Partitions partitions) {
    OpenCommit commit = draft.commit();
    if (draft.isHeldUp() || (commit.isResumed() && !hasEarlierRows(commit, partitions))) {
      return false;
    }
    List<SqlTable> doubtful =
        Stream.of(SqlTable.values()).filter(table -> mayLack(draft, table)).toList();
    if (!(commit.hasEnd()
        ? doubtful.stream().allMatch(table -> isLost(draft, table))
        : isOverWithoutEnd(draft))) {
      return false;
    }
    doubtful.forEach(table -> requireSameTopic(table, draft, partitions));
    lanes.stream()
        .filter(lane -> doubtful.contains(lane.table()))
        .forEach(lane -> requireKept(lane, commit, partitions));
    return true;
  }

  /** The lanes in which more of a commit may come. */
  List<String> late(NextCommit draft) {
    return lanes.stream()
        .filter(
            lane ->
                (draft.commit().isResumed() || mayLack(draft, lane.table()))
                    && !lane.hasPassed(draft.commit()))
        .map(Lane::name)
        .toList();
  }

  /** A connector skips only rows that the brokers have, so they are there before its END is. */
  private boolean hasEarlierRows(OpenCommit commit, Partitions partitions) {
    return lanes.stream()
        .allMatch(lane -> lane.hasPassed(commit) || partitions.isReadAsFarAs(lane, commit));
  }

  /** A marker is a commit by itself, so its count cannot be of a part. */
  private static boolean mayLack(NextCommit draft, SqlTable table) {
    OpenCommit commit = draft.commit();
    return !commit.hasEnd()
        || draft.lacks(table)
        || (commit.isResumed() && table != SqlTable.MARKER && !commit.hasCounted(table));
  }

  private boolean isLost(NextCommit draft, SqlTable table) {
    OpenCommit commit = draft.commit();
    List<Lane> own = lanes.stream().filter(lane -> lane.table() == table).toList();
    if (moved.in(table) && mayComeInAReplay(commit, own)) {
      return false;
    }
    Set<Lane> beyond = commit.lanesBeyondWhatIsMissing(table);
    List<Lane> silent =
        own.stream().filter(lane -> !beyond.contains(lane) && !lane.hasPassed(commit)).toList();
    return silent.isEmpty()
        ? !own.isEmpty()
        : silent.stream().noneMatch(Lane::isBusy) && links.explain(announced, table);
  }

  /**
   * A row that a dying connector did not send comes among its successor's repeats. If the topic has
   * grown, that may be in a partition which had later commits already.
   */
  private static boolean mayComeInAReplay(OpenCommit commit, List<Lane> own) {
    return own.stream().anyMatch(Lane::isReplayed)
        && own.stream()
            .anyMatch(
                lane ->
                    lane.hasPassed(commit)
                        && !lane.hasPassedSinceItsRepeats(commit)
                        && !lane.hasPassed(commit.offset() + IN_FLIGHT));
  }

  /** A marker is a commit by itself. Other rows can come only in the partitions that are in use. */
  private boolean isOverWithoutEnd(NextCommit draft) {
    return announced.size() > 1
        && (draft.has(SqlTable.MARKER)
            || lanes.stream()
                .allMatch(lane -> !mayHold(lane, draft) || lane.hasPassed(draft.commit())));
  }

  private static boolean mayHold(Lane lane, NextCommit draft) {
    return lane.isBusy() || (lane.table() == SqlTable.RECEIPT && !draft.has(SqlTable.RECEIPT));
  }

  /** A reader with an empty disk knows a new topic only by how it lacks all of the run's start. */
  private void requireSameTopic(SqlTable table, NextCommit draft, Partitions partitions) {
    if (draft.lacks(table)
        && !draft.has(table)
        && partitions.mayHaveBeenRead(draft.commit())
        && lanes.stream()
            .filter(lane -> lane.table() == table)
            .allMatch(Lane::hasGivenNothingEver)) {
      throw new IllegalArgumentException(
          "the topic of %s lacks the run's first rows, from the commit %s on, which may have been read; it may have been made anew"
              .formatted(table.label(), draft.commit().source().id()));
    }
  }

  /** What a broker has removed by its own settings is no loss of the pipeline's. */
  private static void requireKept(Lane lane, OpenCommit commit, Partitions partitions) {
    if (lane.mayBeCut() && partitions.mayHaveBeenRead(commit)) {
      throw new IllegalArgumentException(
          "%s was cut back at a change of its leader, and has lost records that may have been read, from the commit %s on"
              .formatted(lane.name(), commit.source().id()));
    }
    if (lane.mayBeTrimmed()) {
      throw new IllegalArgumentException(
          "records of %s may have been deleted before they were read; raise its retention.ms and retention.bytes"
              .formatted(lane.name()));
    }
    if (lane.hasGap() && partitions.mayBeCompacted(lane)) {
      throw compacted(lane.name());
    }
  }

  static IllegalArgumentException compacted(String partition) {
    return new IllegalArgumentException(
        "%s may have been compacted before it was read; set its min.compaction.lag.ms to the run's length, or cleanup.policy=delete"
            .formatted(partition));
  }
}
