package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.SuspicionBook;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A worker node's line to the leader. It goes through any auditor that hears one, so that no node
 * has to talk to every worker.
 */
public final class WorkerLink {
  static final Method CHECK_IN = new Method("audit.check-in");

  /**
   * A node counts as down unless it {@code hears} orders. At the close it needs answers from other
   * nodes, as its own auditor may not know of the close, and cannot take its replies.
   */
  record CheckIn(
      Load.Status status, @Nullable Suspicions suspicions, boolean hears, boolean hearsOthers) {}

  /**
   * An auditor's answer.
   *
   * @param suspicions what has become of the node's own; null if it has told of none
   * @param readersBehind whether the load must wait for them
   */
  record Answer(
      Load.Order order,
      @Nullable Suspicions suspicions,
      SuspicionBook.Moment now,
      boolean readersBehind) {}

  private boolean readersBehind;

  /** Starts checking in, on the workers' own loop. */
  public WorkerLink(RunSpec spec, Network network, Loop loop, Load load, SuspicionBook book) {
    Roster roster = Roster.of(spec);
    List<String> contacts = roster.contacts(spec.workerNodes().indexOf(network.self()));
    Uplink.Listener orders =
        (contact, reply, newest) -> {
          Answer answer = reply.json(Answer.class);
          book.hear(Objects.requireNonNullElse(answer.suspicions, Suspicions.NONE), answer.now);
          if (newest) {
            readersBehind = answer.readersBehind;
            load.waitForReaders(readersBehind);
            load.direct(answer.order);
          }
          return contact.equals(network.self()) ? Uplink.Standing.BUSY : Uplink.Standing.GOOD;
        };
    Uplink uplink = new Uplink(network, loop, CHECK_IN, roster, contacts, orders);
    loop.every(
        Uplink.PERIOD,
        () -> {
          Suspicions own = book.all().equals(Suspicions.NONE) ? null : book.all();
          Out body =
              new Out().json(new CheckIn(load.status(), own, uplink.hears(), uplink.hearsOthers()));
          // Any contact that is up takes the reading over. If none answers, nobody may be reading.
          load.waitForReaders(readersBehind || uplink.hearsNobody());
          uplink.call(free -> body);
        });
  }
}
