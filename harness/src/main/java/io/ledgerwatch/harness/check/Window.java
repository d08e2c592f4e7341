package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Piece;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The commits between two heartbeats, and what the checks have made of them so far. */
public final class Window {
  /** A check that did not hold, and when that was first seen. */
  public record Failure(Check check, Instant at) {}

  final Heartbeat heartbeat;

  /** When the heartbeat was acknowledged. */
  final long markedAt;

  /** Its number among the heartbeats that this leader sent; 0 if another sent it. */
  final int sent;

  /** The position in the store's reply to the heartbeat; 0 if that is not known. */
  long positionInReply;

  boolean snapshot;

  /** Of a snapshot: how far each stream was known to be decided before the heartbeat was sent. */
  Map<Long, Long> decidedBefore = Map.of();

  /** Whether the ledger check keeps its state here, so that it can be given a snapshot later. */
  boolean spare;

  /** Whether it keeps its state here because the last snapshot is long ago. */
  boolean checkpoint;

  /** Whether every copy must take that snapshot, so that they can be compared and verified here. */
  boolean common;

  /** Whether the snapshots here agree, and are not what the log's transfers should have left. */
  boolean unbalanced;

  /** The copies whose snapshot here takes in the slots and markers too. */
  final Set<String> scanned = new HashSet<>();

  /** How long the quickest copy took for that. */
  long scanNanos = Long.MAX_VALUE;

  /** The heartbeat's position on each copy that has shown it. */
  final Map<String, Long> positions = new HashMap<>();

  /** A copy that lacks a heartbeat has no reading there, and its next one covers both windows. */
  final Map<String, TalliedRead> histories = new HashMap<>();

  final Map<String, TalliedRead> snapshots = new HashMap<>();
  final Map<String, TalliedRead> slots = new TreeMap<>();
  final Map<String, Failure> failedSnapshots = new LinkedHashMap<>();
  @Nullable Failure failure;

  /** Of a failed snapshot that its copy served only in part, the piece that is wrong. */
  final Map<String, TalliedRead> wrongPieces = new HashMap<>();

  /** Whether a check failed on its own history, and not only on what came after it. */
  boolean contradicted;

  /** How many checks of what a copy serves only in part are under way. */
  int partsOwed;

  /** When the first copy's history was checked. */
  long readAt;

  Window(Heartbeat heartbeat, long markedAt, int sent, boolean snapshot) {
    this.heartbeat = heartbeat;
    this.markedAt = markedAt;
    this.sent = sent;
    this.snapshot = snapshot;
  }

  public Heartbeat heartbeat() {
    return heartbeat;
  }

  public long ordinal() {
    return heartbeat.ordinal();
  }

  /** The first check on its history that failed. */
  public @Nullable Failure failure() {
    return failure;
  }

  public Map<String, Failure> failedSnapshots() {
    return failedSnapshots;
  }

  public Map<String, TalliedRead> snapshots() {
    return snapshots;
  }

  /** The pieces of a copy's failed snapshot. They are all of it, or else one that is wrong. */
  public List<Piece> failedPieces(String copy) {
    return Objects.requireNonNull(snapshots.getOrDefault(copy, wrongPieces.get(copy))).pieces();
  }

  /** The copies whose history has been checked up to this heartbeat. */
  public Set<String> readOn() {
    return histories.keySet();
  }

  /** The history of one of those copies, since the last heartbeat that it shows. */
  public TalliedRead history(String copy) {
    return Objects.requireNonNull(histories.get(copy), copy);
  }

  public boolean hasTransfers() {
    return histories.values().stream().anyMatch(one -> one.total().transfers().count() > 0);
  }

  /** Whether what failed here may have begun in the part that a copy no longer serves. */
  public boolean failsBesideAGapOf(String copy) {
    return contradicted && histories.containsKey(copy) && history(copy).isGap();
  }

  /** The heartbeat's position on a copy that has shown it. */
  public long own(String copy) {
    return Objects.requireNonNull(positions.get(copy), copy);
  }

  boolean isSound() {
    return failure == null && failedSnapshots.isEmpty() && partsOwed == 0;
  }
}
