package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.WrongReads;
import java.util.List;
import java.util.stream.Stream;

/** A node's file of suspicions, in memory. It outlives the node's process. */
public final class MemoryBook {
  private Suspicions saved = Suspicions.NONE;

  /** The book of a new process, whose origin must be new too. */
  public SuspicionBook open(String origin) {
    return new SuspicionBook(origin, saved, next -> saved = next);
  }

  public Suspicions saved() {
    return saved;
  }

  public List<WrongReads> proven() {
    return saved.open().stream()
        .flatMap(
            one ->
                one.stage() instanceof Suspicion.Proven it ? Stream.of(it.reads()) : Stream.empty())
        .toList();
  }
}
