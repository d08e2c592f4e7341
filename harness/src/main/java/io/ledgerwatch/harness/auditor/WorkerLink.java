package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.List;

/**
 * A worker node's line to the leader. It goes through any auditor that hears one, so that no node
 * has to talk to every worker.
 */
public final class WorkerLink {
  static final Method CHECK_IN = new Method("audit.check-in");
  private static final Duration PERIOD = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofMillis(900);

  private final Network network;
  private final Loop loop;
  private final Load load;
  private final List<String> contacts;
  private int contact;
  private long sent;
  private long answered;

  /** Starts checking in, on the workers' own loop. */
  public WorkerLink(RunSpec spec, Network network, Loop loop, Load load) {
    this.network = network;
    this.loop = loop;
    this.load = load;
    contacts = Roster.of(spec).contacts(spec.workerNodes().indexOf(network.self()));
    loop.every(PERIOD, this::checkIn);
  }

  /** While its contact gives no order, a node asks two others each time as well. */
  private void checkIn() {
    Out status = new Out().json(load.status());
    boolean searching = sent > answered;
    sent++;
    ask(contact, status);
    if (searching) {
      ask((int) (2 * sent % contacts.size()), status);
      ask((int) ((2 * sent + 1) % contacts.size()), status);
    }
  }

  private void ask(int auditor, Out status) {
    long round = sent;
    loop.when(
        network.call(contacts.get(auditor), CHECK_IN, status, TIMEOUT),
        (reply, failure) -> {
          if (failure == null && round > answered) {
            answered = round;
            contact = auditor;
            load.direct(reply.json(Load.Order.class));
          }
        });
  }
}
