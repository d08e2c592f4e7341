package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.cli.fault.StoreControl;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.worker.Acknowledgements;
import io.ledgerwatch.report.Chronicle;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes who leads the store, which releases its members run, what they log and who acknowledged a
 * bad transfer, on threads of its own. A line gets the time at which it is read, which needs no
 * store's format, and which a shifted clock does not change.
 */
final class Chronicler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Chronicler.class);
  private static final long LEADER_MILLIS = 1000;
  private static final long MEMBERS_MILLIS = 5000;
  private static final long LOG_MILLIS = 100;
  private static final long FETCH_MILLIS = 2000;

  /** Of each finding. */
  private static final int MOST_TRANSFERS = 8;

  /** For one member at one look. What it logged before that much is passed over. */
  private static final int MOST_BYTES = 256 << 10;

  private final Deployment deployment;
  private final RunSpec spec;
  private final Reporter reporter;
  private final Chronicle chronicle;
  private final Set<TransferId> answered = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> offsets = new HashMap<>();
  private final List<FetchedLog> fetched;
  private final ScheduledExecutorService threads;

  Chronicler(Deployment deployment, Reporter reporter) {
    this.deployment = deployment;
    this.reporter = reporter;
    chronicle = reporter.chronicle();
    spec = deployment.topology().spec(deployment.plan());
    for (String node : deployment.topology().names(Node.Role.MEMBER)) {
      offsets.put(
          node, FetchedLog.toQuote(deployment.plan(), deployment.folder(), node).toFile().length());
    }
    Plan plan = deployment.plan();
    fetched =
        servers().stream()
            .filter(any -> !plan.store().throwaway())
            .filter(any -> deployment.site().first() && plan.question(Effect.LOGS).isPresent())
            .map(
                one ->
                    new FetchedLog(
                        plan, deployment.folder(), one, FetchedLog.LIMIT, reporter::warn))
            .toList();
    threads =
        Executors.newScheduledThreadPool(
            4 + deployment.topology().shards().size() + fetched.size(),
            Threads.daemons("chronicle"));
    fetched.forEach(log -> every(FETCH_MILLIS, log::fetch));
    every(LOG_MILLIS, this::readLogs);
    if (deployment.site().first()) {
      StoreControl store = deployment.control();
      store.sets().forEach(set -> every(LEADER_MILLIS, () -> askLeader(store, set)));
      var unused =
          threads.scheduleWithFixedDelay(
              this::askMembers, MEMBERS_MILLIS, MEMBERS_MILLIS, TimeUnit.MILLISECONDS);
    }
    every(LEADER_MILLIS, this::askWorkers);
  }

  @Override
  public void close() {
    threads.shutdown();
    fetched.stream()
        .map(
            log ->
                CompletableFuture.runAsync(
                    log::fetchTheRest, task -> Threads.daemons("logs").newThread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
    readLogs();
    askWorkers();
  }

  private void every(long millis, Runnable task) {
    var unused = threads.scheduleWithFixedDelay(task, 0, millis, TimeUnit.MILLISECONDS);
  }

  private void askLeader(StoreControl store, String set) {
    // Members that are up answer at once. The rest of the wait is for those that are not.
    Instant asked = Instant.now();
    try {
      chronicle.leader(set, store.leader(set).orElse(null), asked);
    } catch (RuntimeException membersAreDown) {
      chronicle.leader(set, null, asked);
    }
  }

  /** Whether they are one cluster is judged at the start and at the end. */
  private void askMembers() {
    try {
      var unused = deployment.store().identify();
      reporter.coverage(Coverages.by(deployment));
    } catch (RuntimeException e) {
      LOG.debug("The members are asked again at the next look", e);
    }
  }

  private void askWorkers() {
    reporter.findings().stream()
        .flatMap(finding -> finding.transfers().stream().limit(MOST_TRANSFERS))
        .map(TransferId::of)
        .filter(id -> !answered.contains(id))
        .map(
            id ->
                Acknowledgements.ask(spec, deployment.connection().network(), id)
                    .thenAccept(answer -> answer.ifPresent(heard -> note(id, heard))))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void note(TransferId id, Acknowledgements.Heard heard) {
    Instant now = Instant.now();
    chronicle.acknowledged(
        id.toString(),
        deployment.member(heard.member()),
        now.minus(heard.sinceSent()),
        now.minus(heard.sinceAnswered()));
    answered.add(id);
  }

  private List<Servers.Server> servers() {
    return Servers.of(deployment.store().settings()).all();
  }

  private synchronized void readLogs() {
    offsets.replaceAll(this::readLog);
  }

  /** Takes the whole lines after an offset, and gives the offset after them. */
  private long readLog(String node, long offset) {
    Path log = FetchedLog.toQuote(deployment.plan(), deployment.folder(), node);
    long size = log.toFile().length();
    if (size <= offset) {
      return size;
    }
    long from = Math.max(offset, size - MOST_BYTES);
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(from);
      byte[] bytes = in.readNBytes(MOST_BYTES);
      int end = bytes.length;
      while (end > 0 && bytes[end - 1] != '\n') {
        end--;
      }
      Instant now = Instant.now();
      new String(bytes, 0, end, StandardCharsets.UTF_8)
          .lines()
          .skip(from > offset ? 1 : 0)
          .filter(line -> !line.isBlank())
          .forEach(line -> chronicle.logged(node, now, line));
      return end == 0 ? offset : from + end;
    } catch (IOException e) {
      LOG.debug("The log of {} is read again at the next look", node, e);
      return offset;
    }
  }
}
