package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.WrongReads;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The suspicions that one node has raised. Each change is on the node's disk before the call
 * returns. From there its launcher passes it on, or the node's next process, if this one dies or is
 * stopped before it has told an auditor. Thread-safe.
 */
public final class SuspicionBook {
  /** One proof fails the run, so more than these would only add to the evidence. */
  private static final int MAX_PROOFS_OF_A_COPY = 8;

  /**
   * A moment of the run, by which later reads are dated.
   *
   * @param verified the position through which every check had passed
   * @param window the ordinal of the heartbeat at that position
   * @param tails the members' {@link io.ledgerwatch.api.CopyState#tail} tokens, as last read
   */
  public record Moment(long verified, long window, Map<String, String> tails) {
    static final Moment NONE = new Moment(0, 0, Map.of());

    /** A member that gives no token is left out. */
    Map<String, String> knownTails() {
      Map<String, String> known = new TreeMap<>(tails);
      known.values().removeIf(String::isEmpty);
      return known;
    }
  }

  private final String origin;
  private final Consumer<Suspicions> disk;
  private final Map<String, Suspicion> proofs = new HashMap<>();
  private volatile Suspicions all;
  private long raised;
  private Moment latest = Moment.NONE;

  /** The latest moment may have come after a read was sent, so the one before it dates the read. */
  private Moment earlier = Moment.NONE;

  /**
   * @param origin must differ between all nodes, and between the processes of one
   * @param saved what the node's last process gave to {@code disk}
   */
  public SuspicionBook(String origin, Suspicions saved, Consumer<Suspicions> disk) {
    this.origin = origin;
    this.disk = disk;
    all = saved;
  }

  public Suspicions all() {
    return all;
  }

  /** Learns what has become of its suspicions, and how far the run has got. */
  public synchronized void hear(Suspicions known, Moment now) {
    if (now.verified > latest.verified) {
      earlier = latest.verified == 0 ? now : latest;
      latest = now;
    } else if (now.verified == latest.verified) {
      // Nothing is verified while a copy is away, and the tokens may change meanwhile.
      latest = now;
    }
    save(all.merge(known.of(all.raised().keySet())));
  }

  /** Keeps suspicions of another origin, which this node has found. */
  public synchronized void adopt(Suspicions others) {
    save(all.merge(others));
  }

  /** What this process has raised, if any of it is open. */
  Suspicions ownOpen() {
    Suspicions own = all.of(Set.of(origin));
    return own.open().isEmpty() ? Suspicions.NONE : own;
  }

  String origin() {
    return origin;
  }

  /** A moment that comes before any read that is sent from now on. */
  synchronized Moment latest() {
    return latest;
  }

  synchronized Suspicion raise(@Nullable String copy, Suspicion.Stage stage) {
    Suspicion next = new Suspicion(origin, ++raised, copy, earlier.verified, stage);
    save(all.with(next));
    return next;
  }

  /** Raises a new suspicion in the place of one, which another node may be about to clear. */
  synchronized void replace(Suspicion old, Suspicion.Stage stage) {
    save(all.clearing(old).with(new Suspicion(origin, ++raised, old.copy(), old.after(), stage)));
  }

  synchronized void clear(Suspicion one) {
    save(all.clearing(one));
  }

  /**
   * Saves reads that the store has contradicted, or more of the same.
   *
   * @param first the suspicion with which they began, if any
   */
  synchronized void prove(WrongReads reads, @Nullable Suspicion first) {
    Suspicion.Proven proven = new Suspicion.Proven(reads);
    Suspicion known = proofs.get(reads.subject());
    if (known != null) {
      save(all.with(known.at(proven)));
    } else if (proofs.values().stream()
            .filter(one -> Objects.equals(one.copy(), reads.copy()))
            .count()
        < MAX_PROOFS_OF_A_COPY) {
      long after = first == null ? earlier.verified : first.after();
      Suspicion proof = new Suspicion(origin, ++raised, reads.copy(), after, proven);
      proofs.put(reads.subject(), proof);
      save(all.with(proof));
    }
  }

  private void save(Suspicions next) {
    if (!next.equals(all)) {
      disk.accept(next);
      all = next;
    }
  }
}
