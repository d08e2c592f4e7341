package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.disk.Disk;
import io.ledgerwatch.harness.log.disk.FileDisk;
import io.ledgerwatch.harness.log.node.LogNode;
import io.ledgerwatch.harness.log.reader.LogKeeper;
import io.ledgerwatch.harness.log.writer.QuorumLog;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.SocketNetwork;
import io.ledgerwatch.wire.ThreadLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Drives one log group alone: three processes with real sockets and disks, 400 streams on 6 worker
 * nodes, and a keeper that reads all outcomes five times a second and trims 5 s behind. At the end
 * it times the count of a loss of nine tenths of the run. Every answer is checked.
 *
 * <p>Arguments: a folder, a base port, intents a second, seconds, and a command to start each log
 * node under (such as {@code taskset -c 1}), if any.
 */
public final class LogBenchmark {
  private static final RunSpec SPEC = Specs.of(new Bank(1, 2_000_000, 0, 0, 5), 400, 0, 6, 1, 1);
  private static final int WARM_WINDOWS = 50;
  private static final int TRIM_LAG_WINDOWS = 25;
  private static final Duration TURN = Duration.ofMillis(2);
  private static final int MAX_BATCH = 256;

  private final AtomicLong version = new AtomicLong();
  private final AtomicLong intents = new AtomicLong();
  private final Recorder waitsMicros = new Recorder(2);
  private final Map<Long, Long> read = new HashMap<>();

  public static void main(String[] args) throws Exception {
    int port = Integer.parseInt(args[1]);
    if (args[2].startsWith("log-")) {
      Disk disk = new FileDisk(Path.of(args[0], args[2]));
      new LogNode(SPEC, network(args[2], port), new ThreadLoop("log"), disk);
      System.in.readAllBytes();
      return;
    }
    List<Process> nodes = new ArrayList<>();
    for (String name : SPEC.logGroups().get(0)) {
      List<String> command = new ArrayList<>(List.of(args).subList(4, args.length));
      command.addAll(List.of("java", "-Xmx1500m", "-cp", System.getProperty("java.class.path")));
      command.addAll(List.of(LogBenchmark.class.getName(), args[0], args[1], name));
      nodes.add(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
    }
    new LogBenchmark()
        .measure(port, Double.parseDouble(args[2]), 5 * Integer.parseInt(args[3]), nodes);
  }

  private void measure(int port, double rate, int windows, List<Process> nodes)
      throws InterruptedException {
    LogKeeper keeper =
        new LogKeeper(SPEC, network("auditor-1", port), new ThreadLoop("keeper"), open -> null);
    while (!keeper.begin().join()) {
      Thread.sleep(200);
    }
    SPEC.workerNodes().forEach(name -> startWorkers(name, port, rate / SPEC.workers()));
    List<Map<Long, Long>> ends = new ArrayList<>();
    long readNanos = 0;
    long[] start = new long[3];
    for (int window = 0; window < windows; window++) {
      if (window == WARM_WINDOWS) {
        start = new long[] {System.nanoTime(), intents.get(), cpuNanos(nodes)};
        waitsMicros.reset();
      }
      Thread.sleep(200);
      long askedAt = System.nanoTime();
      read(keeper);
      readNanos += window >= WARM_WINDOWS ? System.nanoTime() - askedAt : 0;
      ends.add(Map.copyOf(read));
      keeper.trim(ends.get(Math.max(0, window - TRIM_LAG_WINDOWS)));
      keeper.status().join();
    }
    double done = intents.get() - start[1];
    double nanos = System.nanoTime() - start[0];
    double cpu = (cpuNanos(nodes) - start[2]) / 3.0;
    Histogram waits = waitsMicros.getIntervalHistogram();
    System.out.printf(
        "%.0f intents/s; each log node %.2f cores, %.0f ns a record; waits %d / %d / %d us%n",
        done * 1e9 / nanos,
        cpu / nanos,
        cpu / done / 2,
        waits.getValueAtPercentile(50),
        waits.getValueAtPercentile(99),
        waits.getMaxValue());
    System.out.printf("outcomes take %.1f ms%n", readNanos / 1e6 / (windows - WARM_WINDOWS));
    timeLoss(keeper, ends.get(windows / 10));
  }

  /** Every second transfer commits. */
  private void read(LogKeeper keeper) {
    for (IntentLogReader.Outcomes part : keeper.outcomes(read).join().streams()) {
      for (long sequence = part.first(); sequence < part.firm(); sequence++) {
        byte right =
            sequence % 2 == 1
                ? IntentLogReader.Outcomes.ACKNOWLEDGED
                : IntentLogReader.Outcomes.ABORTED;
        if (part.states()[(int) (sequence - part.first())] != right) {
          throw new IllegalStateException("transfer " + sequence + " has the wrong outcome");
        }
      }
      read.merge(part.stream(), part.firm(), Math::max);
    }
  }

  private void timeLoss(LogKeeper keeper, Map<Long, Long> kept) {
    Map<Long, long[]> reached = new HashMap<>();
    long right = 0;
    for (Map.Entry<Long, Long> stream : kept.entrySet()) {
      long[] slots = new long[SPEC.slots()];
      for (long at = Math.max(0, stream.getValue() - slots.length); at < stream.getValue(); at++) {
        slots[(int) (at % slots.length)] = at + 1;
      }
      reached.put(stream.getKey(), slots);
      right += read.get(stream.getKey()) / 2 - stream.getValue() / 2;
    }
    long askedAt = System.nanoTime();
    IntentLogReader.Loss loss = keeper.lost(reached, read).join();
    System.out.printf(
        "%d of %d lost transfers counted in %d ms; exact: %s%n",
        loss.transfers(), right, (System.nanoTime() - askedAt) / 1_000_000, loss.exact());
  }

  private void startWorkers(String name, int port, double rate) {
    Loop loop = new ThreadLoop(name);
    QuorumLog log = new QuorumLog(SPEC, network(name, port), loop);
    List<Source> sources = new ArrayList<>();
    int nodes = SPEC.workerNodes().size();
    for (int worker = SPEC.workerNodes().indexOf(name); worker < SPEC.workers(); worker += nodes) {
      int number = worker;
      loop.submit(
          () -> log.open(number, StreamIds.ANY).thenAccept(w -> sources.add(new Source(w, rate))));
    }
    loop.every(TURN, () -> sources.forEach(Source::draw));
    loop.every(Duration.ofMillis(250), () -> sources.forEach(source -> source.writer.keepAlive()));
  }

  private static long cpuNanos(List<Process> nodes) {
    return nodes.stream().mapToLong(n -> n.info().totalCpuDuration().orElseThrow().toNanos()).sum();
  }

  private static SocketNetwork network(String self, int port) {
    List<String> names = new ArrayList<>(SPEC.logGroups().get(0));
    names.addAll(SPEC.workerNodes());
    names.addAll(SPEC.auditors());
    Function<String, InetSocketAddress> addresses =
        name -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port + names.indexOf(name));
    SocketNetwork network =
        new SocketNetwork(
            new SocketNetwork.Settings(self, addresses, "benchmark", false, null, 1), peer -> true);
    network.listen(addresses.apply(self));
    return network;
  }

  /** One paced stream. Half of its transfers commit, as soon as their intents are recorded. */
  private final class Source {
    final StreamWriter writer;
    private final double perNano;
    private final long startNanos = System.nanoTime();
    private final SplittableRandom random = new SplittableRandom();
    private long drawn;
    private long finished;

    Source(StreamWriter writer, double rate) {
      this.writer = writer;
      perNano = rate / 1e9;
    }

    void draw() {
      long now = System.nanoTime();
      long until = Math.min((long) ((now - startNanos) * perNano), finished + MAX_BATCH);
      if (drawn >= until) {
        return;
      }
      long accounts = SPEC.bank().accounts();
      for (; drawn < until; drawn++) {
        writer.intent(new Receipt(drawn, random.nextLong(accounts), random.nextLong(accounts), 3));
      }
      writer.sync().thenRun(() -> finish(until, now));
    }

    private void finish(long until, long drawnAtNanos) {
      waitsMicros.recordValue((System.nanoTime() - drawnAtNanos) / 1000);
      intents.addAndGet(until - finished);
      long at = version.getAndAdd(until / 2 - finished / 2);
      for (; finished < until; finished++) {
        boolean commits = finished % 2 == 1;
        writer.outcome(finished, commits ? Outcome.COMMITTED : Outcome.ABORTED, commits ? ++at : 0);
      }
    }
  }
}
