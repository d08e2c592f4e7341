import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.cli.launch.Deployment;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A client that commits a plan's transfers through its adapter, as fast as it can. It has no log,
 * no audit and no follower. Arguments: PLAN FOLDER CLIENTS TRANSFERS_PER_READ [KEY=VALUE]...
 */
public final class Bare {
  private final List<Store> stores;
  private final Workload workload;
  private final int perRead;
  private final LongAdder committed = new LongAdder();

  private Bare(List<Store> stores, Bank bank, int perRead) {
    this.stores = stores;
    this.workload = new Workload(bank);
    this.perRead = perRead;
  }

  public static void main(String[] args) throws Exception {
    PlanFile file = PlanFile.read(Path.of(args[0]));
    for (String setting : List.of(args).subList(4, args.length)) {
      file = file.set(setting);
    }
    Plan plan = file.plan();
    try (Deployment cluster = Deployment.storeOnly(plan, Path.of(args[1]), 0);
        Store store = cluster.openStore()) {
      // Ledgerwatch's own follower is the only child that runs Java.
      ProcessHandle.current()
          .descendants()
          .filter(child -> child.info().command().orElse("").endsWith("/java"))
          .forEach(ProcessHandle::destroyForcibly);
      store.fill(plan.bank().keys(), text(plan.bank().total() / plan.bank().accounts())).join();
      // As many connections as the plan's worker nodes have.
      List<Store> stores =
          Stream.generate(cluster::openStore).limit(plan.harness().workerNodes()).toList();
      new Bare(stores, plan.bank(), Integer.parseInt(args[3]))
          .measure(Integer.parseInt(args[2]), plan.duration());
    }
    System.exit(0);
  }

  private void measure(int clients, Duration duration) throws InterruptedException {
    long clientBefore = cpuMillis(Stream.of(ProcessHandle.current()));
    long storeBefore = cpuMillis(ProcessHandle.current().descendants());
    long end = System.nanoTime() + duration.toNanos();
    List<Thread> threads =
        IntStream.range(0, clients).mapToObj(id -> new Thread(() -> work(id, end))).toList();
    threads.forEach(Thread::start);
    Thread.sleep(duration.toMillis());
    long perSecond = committed.sum() * 1000 / duration.toMillis();
    long client = cpuMillis(Stream.of(ProcessHandle.current())) - clientBefore;
    long store = cpuMillis(ProcessHandle.current().descendants()) - storeBefore;
    for (Thread thread : threads) {
      thread.join();
    }
    awaitMembers(stores.get(0));
    long applied = committed.sum() * 1000 / duration.plusNanos(System.nanoTime() - end).toMillis();
    System.out.printf(
        "{\"per_second\": %d, \"applied_per_second\": %d, \"client_cpu_millis\": %d, \"store_cpu_millis\": %d}%n",
        perSecond, applied, client, store);
  }

  /** A source can outrun its replicas. Waits until each member's snapshots show a last commit. */
  private static void awaitMembers(Store store) throws InterruptedException {
    if (store.snapshots().isEmpty()) {
      return;
    }
    long marker = Keys.of(Keys.MARKERS, 0);
    store.fill(KeyRange.single(marker), text(1)).join();
    for (String copy : store.copies()) {
      boolean shown = store.kind(copy).downstream() || store.kind(copy).oldReads();
      for (; !shown; Thread.sleep(20)) {
        try (Snapshots.Snapshot now = store.snapshots().orElseThrow().open(copy).join()) {
          shown = !now.read(new long[] {marker}).join().values().isAbsent(0);
        }
      }
    }
  }

  private void work(int client, long end) {
    for (long sequence = 0; System.nanoTime() - end < 0; sequence += perRead) {
      List<Receipt> transfers = new ArrayList<>();
      LongStream.Builder keys = LongStream.builder();
      Set<Long> taken = new HashSet<>();
      for (int i = 0; i < perRead; i++) {
        Receipt transfer = workload.draw(client, sequence + i);
        if (taken.add(transfer.from()) && taken.add(transfer.to())) {
          transfers.add(transfer);
          keys.add(transfer.from()).add(transfer.to());
          keys.add(Keys.of(Keys.RECEIPTS, (long) client * perRead + i));
        }
      }
      try {
        commit(stores.get(client % stores.size()), transfers, keys.build().toArray());
      } catch (CompletionException failedRead) {
        System.err.println(failedRead.getMessage());
      }
    }
  }

  private void commit(Store store, List<Receipt> transfers, long[] keys) {
    LatestRows read = store.readLatest(keys).join();
    Transactions batch = new Transactions(keys.length);
    for (int i = 0; i < transfers.size(); i++) {
      Receipt transfer = transfers.get(i);
      long left = balance(read, 3 * i) - transfer.amount();
      if (left >= 0) {
        byte[][] values = {
          text(left), text(balance(read, 3 * i + 1) + transfer.amount()), text(transfer.text())
        };
        for (int leg = 0; leg < 3; leg++) {
          batch.write(keys[3 * i + leg], read, 3 * i + leg, values[leg], values[leg].length);
        }
        batch.end();
      }
    }
    Commits answers = store.commit(batch).join();
    for (int i = 0; i < answers.size(); i++) {
      Commits.Status status = answers.status(i);
      if (status == Commits.Status.COMMITTED || status == Commits.Status.COMMITTED_BY) {
        committed.increment();
      }
    }
  }

  private static long balance(LatestRows read, int row) {
    return Long.parseLong(new String(read.values().get(row), StandardCharsets.UTF_8));
  }

  private static byte[] text(Object value) {
    return value.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static long cpuMillis(Stream<ProcessHandle> processes) {
    return processes
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
        .sum();
  }
}
