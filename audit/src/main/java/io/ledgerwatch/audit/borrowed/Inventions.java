package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.copy.Notebook;
import io.ledgerwatch.audit.copy.SeenHeartbeat;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Looks on a copy that is not atomic for values that the store never had: in its own history if it
 * has one, and in the slots that are read. Each is put at the next heartbeat. One call at a time.
 */
public final class Inventions {
  private final String copy;
  private final StorePast past;
  private final Departures departures;
  private final Notebook notebook;
  private final Optional<OwnWrites> writes;

  private Notebook.@Nullable Mark noted;
  private boolean open;

  /** The copy's own place before the first wrong write, where a successor must start. */
  private OwnPlace sound = OwnPlace.UNKNOWN;

  public Inventions(
      String copy,
      StorePast past,
      Departures departures,
      Notebook notebook,
      Optional<OwnWrites> writes) {
    this.copy = copy;
    this.past = past;
    this.departures = departures;
    this.notebook = notebook;
    this.writes = writes;
  }

  /** Whether a heartbeat was sent after the opening audit had passed on every copy. */
  static boolean isOpen(String heartbeat) {
    Values text = new Values(1);
    text.add(heartbeat.getBytes(StandardCharsets.ISO_8859_1));
    return Heartbeat.read(text, 0).floor() > 0;
  }

  /**
   * Checks what is new, and returns the lender's position from which more may yet be found.
   *
   * @param slots those that were read in a snapshot
   * @param ahead the lender's heartbeats above {@code after}, which the audit has not been shown
   */
  CompletableFuture<Long> check(Rows slots, List<SeenHeartbeat> ahead, long after) {
    notebook
        .mark(copy)
        .filter(mark -> noted == null || mark.through() > noted.through())
        .ifPresent(this::resume);
    open = isOpen(ahead.get(ahead.size() - 1).text());
    return past.catchUp(after)
        .thenCompose(read -> open ? judge(slots, ahead, after) : passLeftovers())
        .thenApply(
            awaited -> {
              note();
              return awaited;
            });
  }

  /** What an earlier run left may still be arriving, until the opening audit has read the copy. */
  CompletableFuture<Void> rowsWereRead() {
    return writes
        .filter(any -> noted != null && !open)
        .map(own -> own.cursor().startNow().thenRun(this::note))
        .orElse(completedFuture(null));
  }

  private void resume(Notebook.Mark mark) {
    sound = mark.own();
    writes.ifPresent(own -> own.cursor().moveTo(sound));
  }

  private CompletableFuture<Long> passLeftovers() {
    return writes
        .map(own -> own.cursor().startNow())
        .orElse(completedFuture(null))
        .thenApply(done -> Long.MAX_VALUE);
  }

  private CompletableFuture<Long> judge(Rows slots, List<SeenHeartbeat> ahead, long after) {
    if (writes.isPresent()) {
      return writes.get().check(ahead, after);
    }
    return past.invented(slots.keys(), slots.values(), after)
        .thenApply(
            rows -> {
              for (int i : rows) {
                Changes write = new Changes(1);
                write.add(0, slots.keys().get(i), null, slots.values().get(i));
                departures.wrote(ahead.get(0).position(), write, 0);
              }
              return Long.MAX_VALUE;
            });
  }

  private void note() {
    if (!departures.hasWrites()) {
      sound = writes.map(own -> own.cursor().place()).orElse(OwnPlace.UNKNOWN);
    }
    noted = past.mark(sound);
    notebook.note(copy, noted);
  }
}
