package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.Style;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.harness.time.Spans;
import io.ledgerwatch.report.Objectives;
import java.time.Duration;
import java.util.List;

/** Turns the tables of a plan into a {@link Plan}: its keys, their ranges and their defaults. */
final class PlanReader {
  private static final Duration MINUTE = Duration.ofSeconds(60);
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final long ACCOUNTS = 2_000_000;
  private static final long FEE_ACCOUNTS = 4;

  /** By default. With much less in an account, most transfers would overdraw it. */
  private static final long LEAST_BALANCE = 100;

  private static final long MAX_ACCOUNTS = 2_000_000_000;

  /** Far past 2^53, where a stream that goes through JSON rounds, with room to add an amount. */
  private static final long MAX_TOTAL = 1L << 62;

  private static final long MAX_AMOUNT = 1L << 60;

  private static final long MAX_FEE = 1L << 50;
  private static final int MAX_WORKERS = 100_000;
  private static final long MAX_RATE = 10_000_000;
  static final int MAX_NODES = 5_000;

  private PlanReader() {}

  static Plan read(PlanTable root) {
    root.only(
        "seed",
        "duration",
        "bank",
        "load",
        "harness",
        "pass",
        "objectives",
        "store",
        "followers",
        "checks",
        "fleet",
        "bugs",
        "faults",
        "campaign",
        "ingredients",
        "hooks");
    Ingredients ingredients = IngredientReader.read(root);
    PlanTable bankTable = root.table("bank").only("accounts", "total", "currencies", "overdraft");
    PlanTable loadTable =
        root.table("load")
            .only(
                "workers",
                "rate",
                "skew",
                "max_amount",
                "style",
                "repeat",
                "fee",
                "fee_accounts",
                "legs",
                "holds",
                "shared_limits");
    PlanTable pass = root.table("pass").only("min_load", "min_transfers", "max_pause");
    long accounts = bankTable.whole("accounts", ACCOUNTS, 2, MAX_ACCOUNTS);
    long total =
        bankTable.whole("total", LEAST_BALANCE * Math.max(ACCOUNTS, accounts), 1, MAX_TOTAL);
    long overdraft = bankTable.whole("overdraft", 0, 0, (MAX_TOTAL - total) / accounts);
    if (overdraft > 0 && style(loadTable) != Style.CUSTOM) {
      throw bankTable.error(
          "overdraft", "needs load.style = \"custom\": only your own functions can allow one");
    }
    Bank bank =
        new Bank(
            root.whole("seed", 1, Long.MIN_VALUE, Long.MAX_VALUE),
            accounts,
            total,
            loadTable.decimal("skew", 0.9, 5),
            loadTable.whole("max_amount", 5, 1, MAX_AMOUNT),
            MixReader.addTo(terms(loadTable, accounts), root, accounts).withOverdraft(overdraft));
    Plan.Load load =
        new Plan.Load(loadTable.count("workers", 400, 1, MAX_WORKERS), rate(loadTable));
    Plan.Fleet fleet = FleetReader.read(root.table("fleet"));
    PlanTable storeTable = root.table("store");
    Sizing sizing =
        new Sizing(
            bank.accounts(),
            load.workers(),
            load.rate(),
            fleet == null ? 0 : fleet.hosts().size(),
            StoreReader.kind(storeTable).speed().scalesOut());
    int shards = storeTable.count("shards", sizing.shards(), 1, MAX_NODES / 4);
    Plan.Harness harness = harness(root.table("harness"), storeTable, sizing, shards);
    Plan.Store store =
        StoreReader.store(
            storeTable,
            style(loadTable),
            shards,
            gateways(storeTable, sizing, harness.workerNodes()),
            commitGroups(storeTable, sizing),
            ingredients);
    if (fleet != null && store.throwaway()) {
      throw storeTable.error("endpoints", "is missing; a fleet starts no throwaway cluster");
    }
    Duration duration = root.time("duration", MINUTE, SECOND);
    Plan plan =
        new Plan(
            bank.seed(),
            duration,
            bank,
            load,
            harness,
            new Plan.Pass(
                pass.decimal("min_load", 0.8, 1),
                pass.whole("min_transfers", 0, 0, Long.MAX_VALUE),
                pass.time("max_pause", MINUTE, SECOND)),
            objectives(root.table("objectives")),
            store,
            StoreReader.followers(root, store),
            CheckReader.checks(root, duration),
            fleet,
            BugReader.bugs(root, store),
            FaultReader.faults(root, store),
            hooks(root.table("hooks")),
            FaultReader.drawing(root.table("campaign"), store));
    BugReader.check(root, plan);
    FaultReader.check(root, plan);
    return plan;
  }

  private static long rate(PlanTable load) {
    if (!load.unquoted("rate").isString()) {
      return load.whole("rate", 60_000, 1, MAX_RATE);
    }
    if (!load.name("rate", "").equals("max")) {
      throw load.expected("rate", "a number, or \"max\"");
    }
    return 0;
  }

  private static Plan.Harness harness(PlanTable table, PlanTable store, Sizing sizing, int shards) {
    table.only("worker_nodes", "log_groups", "auditors", "keep_log", "audit_delay");
    int storeNodes = Sizing.storeNodes(shards, commitGroups(store, sizing));
    int leastAuditors = table.count("auditors", sizing.auditors(), 1, MAX_NODES);
    int workerNodes =
        table.count("worker_nodes", sizing.workerNodes(storeNodes + leastAuditors), 1, MAX_NODES);
    if (workerNodes > sizing.workers()) {
      throw table.expected("worker_nodes", "no more than load.workers, " + sizing.workers());
    }
    int logGroups = table.count("log_groups", sizing.logGroups(workerNodes), 1, MAX_NODES / 3);
    int others = storeNodes + gateways(store, sizing, workerNodes) + workerNodes + 3 * logGroups;
    return new Plan.Harness(
        workerNodes,
        logGroups,
        table.count("auditors", sizing.auditors(others), 1, MAX_NODES),
        table.flag("keep_log", false),
        table.time("audit_delay", Duration.ZERO, Duration.ZERO));
  }

  private static int commitGroups(PlanTable store, Sizing sizing) {
    return store.count("commit_groups", sizing.commitGroups(), 1, Sizing.MOST_COMMIT_GROUPS);
  }

  private static int gateways(PlanTable store, Sizing sizing, int workerNodes) {
    return store.count("gateways", sizing.gateways(workerNodes), 0, MAX_NODES);
  }

  private static Terms terms(PlanTable load, long accounts) {
    boolean custom = style(load) == Style.CUSTOM;
    double repeat = load.decimal("repeat", 0, 1);
    if (repeat > 0 && !custom) {
      throw load.error(
          "repeat", "needs load.style = \"custom\": only your own function can know a repeat");
    }
    if (!load.has("fee")) {
      load.forbid("needs load.fee", "fee_accounts");
    }
    long fee = load.whole("fee", 0, 0, MAX_FEE);
    long feeAccounts = load.whole("fee_accounts", Math.min(FEE_ACCOUNTS, accounts), 1, accounts);
    return new Terms(custom, repeat, fee, fee == 0 ? 1 : feeAccounts);
  }

  private static Style style(PlanTable load) {
    return load.has("style")
        ? load.choice("style", List.of(Style.values()), Style::label)
        : Style.CONDITIONAL;
  }

  private static Objectives objectives(PlanTable table) {
    table.only(Objectives.MAX_OUTAGE, Objectives.MAX_P99);
    return new Objectives(
        table.optionalTime(Objectives.MAX_OUTAGE, Duration.ofMillis(Spans.LEAST_GAP_MILLIS)),
        table.optionalTime(Objectives.MAX_P99, Duration.ofMillis(1)));
  }

  private static Plan.Hooks hooks(PlanTable hooks) {
    hooks.only("on_violation");
    TypedSecrets.refuseIn(hooks, "on_violation");
    return new Plan.Hooks(hooks.has("on_violation") ? hooks.text("on_violation", "") : null);
  }
}
