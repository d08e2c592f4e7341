package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.cli.node.Survivors;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.ForkSides;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.facts.SurvivingSlots;
import io.ledgerwatch.harness.log.disk.LogHistory;
import io.ledgerwatch.harness.worker.Acknowledgements;
import io.ledgerwatch.report.LostPayments;
import io.ledgerwatch.report.LostPayments.Payment;
import io.ledgerwatch.report.Reporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the lost payments when a run has ended, while its store and its workers are still up. */
final class LossLister {
  private static final Logger LOG = LoggerFactory.getLogger(LossLister.class);
  private static final Duration TO_READ = Duration.ofSeconds(10);

  /** A connection that is new may not know yet which member leads. */
  private static final Duration TO_CONNECT = Duration.ofSeconds(2);

  private final Deployment deployment;
  private final RunSpec spec;

  private record Reply(Instant sentAt, Instant answeredAt, @Nullable String member) {}

  LossLister(Deployment deployment) {
    this.deployment = deployment;
    spec = deployment.topology().spec(deployment.plan());
  }

  /** It needs the whole intent log on this machine's disk. No verdict rests on the list. */
  void list(Reporter reporter) {
    Optional<Finding.Lost> counted = reporter.current().lost();
    List<List<Path>> groups =
        spec.logGroups().stream()
            .map(
                nodes ->
                    nodes.stream()
                        .map(deployment.folder()::data)
                        .filter(Files::isDirectory)
                        .toList())
            .toList();
    if (counted.isEmpty() || groups.stream().anyMatch(List::isEmpty)) {
      return;
    }
    List<Path> disks = groups.stream().flatMap(List::stream).toList();
    LackedTransfers.Log log = sink -> LogHistory.read(disks, sink);
    try {
      Facts facts =
          Survivors.load(List.of(deployment.folder())).map(Saved::facts).orElse(Facts.NONE);
      Optional<LackedTransfers> asCounted =
          LackedTransfers.asCounted(log, facts.part(SurvivingSlots.NONE), counted.get());
      LackedTransfers lacked =
          asCounted.isPresent() ? asCounted.get() : onTheMembers(log, facts, counted.get());
      reporter.lostPayments(
          LostPayments.write(
              deployment.folder().way(), payments(lacked.transfers()), lacked.shortfall()));
    } catch (IOException | RuntimeException e) {
      LOG.debug("The lost payments cannot be listed", e);
      reporter.warn("The lost payments could not be listed: " + e.getMessage());
    }
  }

  private LackedTransfers onTheMembers(LackedTransfers.Log log, Facts facts, Finding.Lost counted)
      throws IOException {
    try (Store store = deployment.openStore()) {
      List<String> names = new ArrayList<>(Copies.names(store, kind -> !kind.downstream()));
      names.remove(Follower.DEFAULT_NAME);
      List<Present> answered = read(store, names);
      // The facts stop at the last heartbeat before a fork. The next may have been on its way.
      long lastBefore = facts.heartbeat().ordinal() + 1;
      List<Present> survivors =
          new ForkSides(facts.part(Chain.NONE))
              .survivors(
                  answered,
                  Present::heartbeat,
                  one -> one.heartbeat().ordinal() > lastBefore,
                  names.size());
      return LackedTransfers.of(
          log, survivors, answered.size() == names.size(), spec.on(store).slots(), counted);
    }
  }

  /** Those that answer. */
  private static List<Present> read(Store store, List<String> names) {
    Map<String, Present> read = new HashMap<>();
    Shell.await(
        () -> {
          Map<String, CompletableFuture<Present>> asked = new HashMap<>();
          names.stream()
              .filter(copy -> !read.containsKey(copy))
              .forEach(
                  copy ->
                      asked.put(
                          copy,
                          Present.read(store, copy, false)
                              .orTimeout(TO_READ.toSeconds(), TimeUnit.SECONDS)));
          asked.forEach(
              (copy, slots) ->
                  Optional.ofNullable(slots.exceptionally(away -> null).join())
                      .ifPresent(present -> read.put(copy, present)));
          return read.size() == names.size();
        },
        System.nanoTime() + TO_CONNECT.toNanos());
    return List.copyOf(read.values());
  }

  /** In the order of their acknowledgements, where that is known. */
  private List<Payment> payments(List<Transfer> lost) {
    Map<TransferId, Reply> replies = new ConcurrentHashMap<>();
    TransferId.byStream(lost.stream().map(TransferId::of).toList()).entrySet().stream()
        .map(stream -> ask(stream.getKey(), stream.getValue(), replies))
        .toList()
        .forEach(CompletableFuture::join);
    return lost.stream()
        .map(
            transfer -> {
              Reply reply = replies.get(TransferId.of(transfer));
              return reply == null
                  ? Payment.of(transfer, null, null, null)
                  : Payment.of(transfer, reply.sentAt, reply.answeredAt, reply.member);
            })
        .sorted(
            Comparator.comparing(
                Payment::acknowledgedAt, Comparator.nullsLast(Comparator.naturalOrder())))
        .toList();
  }

  private CompletableFuture<Void> ask(long stream, long[] sequences, Map<TransferId, Reply> into) {
    return Acknowledgements.ask(spec, deployment.connection().network(), stream, sequences)
        .thenAccept(
            answer -> {
              Instant now = Instant.now();
              answer.forEach(
                  (sequence, heard) ->
                      into.put(
                          new TransferId(stream, sequence),
                          new Reply(
                              now.minus(heard.sinceSent()),
                              now.minus(heard.sinceAnswered()),
                              deployment.member(heard.member()))));
            });
  }
}
