package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.report.Objectives;
import io.ledgerwatch.wire.Json;
import io.ledgerwatch.wire.Tls;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The reverse of {@link PlanReader}: a plan under the keys of a plan file. */
final class PlanTree {
  private PlanTree() {}

  static JsonNode of(Plan plan) {
    ObjectNode root = Json.MAPPER.createObjectNode().put("seed", plan.seed());
    time(root, "duration", plan.duration());
    ObjectNode bank =
        root.putObject("bank")
            .put("accounts", plan.bank().accounts())
            .put("total", plan.bank().total());
    ObjectNode load = root.putObject("load").put("workers", plan.load().workers());
    if (plan.load().rate() == 0) {
      load.put("rate", "max");
    } else {
      load.put("rate", plan.load().rate());
    }
    load.put("skew", plan.bank().skew()).put("max_amount", plan.bank().maxAmount());
    load.put("style", plan.store().style().label());
    Terms terms = plan.bank().terms();
    if (terms.repeat() > 0) {
      load.put("repeat", terms.repeat());
    }
    if (terms.fee() > 0) {
      load.put("fee", terms.fee()).put("fee_accounts", terms.feeAccounts());
    }
    if (terms.overdraft() > 0) {
      bank.put("overdraft", terms.overdraft());
    }
    mix(bank, load, terms.mix());
    ObjectNode harness =
        root.putObject("harness")
            .put("worker_nodes", plan.harness().workerNodes())
            .put("log_groups", plan.harness().logGroups())
            .put("auditors", plan.harness().auditors())
            .put("keep_log", plan.harness().keepLog());
    time(harness, "audit_delay", plan.harness().auditDelay());
    ObjectNode pass = root.putObject("pass").put("min_load", plan.pass().minLoad());
    if (plan.pass().minTransfers() > 0) {
      pass.put("min_transfers", plan.pass().minTransfers());
    }
    time(pass, "max_pause", plan.pass().maxPause());
    if (!plan.objectives().equals(Objectives.NONE)) {
      ObjectNode objectives = root.putObject("objectives");
      time(objectives, Objectives.MAX_OUTAGE, plan.objectives().maxOutage());
      time(objectives, Objectives.MAX_P99, plan.objectives().maxP99());
    }
    store(root.putObject("store"), plan.store());
    for (Follower follower : plan.followers()) {
      ObjectNode entry = root.withArrayProperty("followers").addObject();
      entry.put("name", follower.name()).put("kind", follower.kind());
      follower.settings().endpoints().forEach(entry.putArray("endpoints")::add);
      entry.put("prefix", follower.settings().prefix());
      if (follower.ordered() != null) {
        entry.put("ordered", follower.ordered());
      }
      texts(entry, "options", follower.settings().options());
    }
    for (CheckQuery check : plan.checks()) {
      ObjectNode entry = root.withArrayProperty("checks").addObject();
      time(entry.put("name", check.name()).put("query", check.text()), "timeout", check.limit());
    }
    if (plan.hooks().onViolation() != null) {
      root.putObject("hooks").put("on_violation", plan.hooks().onViolation());
    }
    if (plan.fleet() != null) {
      fleet(root.putObject("fleet"), plan.fleet());
    }
    for (Plan.PlannedBug bug : plan.bugs()) {
      ObjectNode entry = root.withArrayProperty("bugs").addObject().put("name", bug.bug().label());
      time(entry, "at", bug.at());
      entry.put("count", bug.count());
      time(entry, "for", bug.lasts());
      if (bug.shard() != 0) {
        entry.put("shard", bug.shard());
      }
      if (bug.copy() != null) {
        entry.put("copy", bug.copy());
      }
    }
    for (Plan.Fault fault : plan.faults()) {
      ObjectNode entry = root.withArrayProperty("faults").addObject();
      time(entry, "at", fault.at());
      entry
          .put("action", fault.effect().verb())
          .put("target", fault.target())
          .put("share", fault.share().parts() + "/" + fault.share().whole());
      time(entry, "for", fault.lasts());
      time(entry, "every", fault.every());
      if (fault.until() != null) {
        entry.put("until", Spelling.word(fault.until()));
      }
      if (fault.after() != null) {
        entry.put("after", Spelling.word(fault.after()));
      }
      effect(entry, fault.effect());
    }
    campaign(root, plan.campaign());
    plan.store().ingredients().write(root);
    return root;
  }

  private static void campaign(ObjectNode root, Plan.Drawing drawing) {
    ObjectNode to = root.objectNode();
    drawing.lasts().forEach(time -> to.withArrayProperty("lasts").add(Units.timeText(time)));
    drawing.actions().forEach(action -> to.withArrayProperty("actions").add(action));
    timeout(to, drawing.timeout());
    if (!to.isEmpty()) {
      root.set("campaign", to);
    }
  }

  private static void timeout(ObjectNode to, Duration timeout) {
    time(to, "timeout", timeout.equals(Effect.TIMEOUT) ? null : timeout);
  }

  private static void effect(ObjectNode to, Effect effect) {
    timeout(to, effect.timeout());
    if (!effect.action().variantKey.isEmpty()) {
      to.put(effect.action().variantKey, effect.variant());
    }
    if (!effect.action().amountKey.isEmpty()) {
      time(to, effect.action().amountKey, effect.amount());
    }
    if (effect.file() != null) {
      to.put("file", effect.file());
    }
  }

  private static void mix(ObjectNode bank, ObjectNode load, Mix mix) {
    if (mix.currencies() > 1) {
      bank.put("currencies", mix.currencies());
    }
    if (mix.legs() > 2) {
      load.put("legs", mix.legs());
    }
    if (mix.holds() > 0) {
      load.put("holds", mix.holds()).put("shared_limits", mix.sharedLimits());
    }
  }

  private static void store(ObjectNode to, Plan.Store store) {
    to.put("kind", store.kind());
    store.traits().write(store, to);
    to.put("history", store.history());
    store.endpoints().forEach(endpoint -> to.withArrayProperty("endpoints").add(endpoint));
    store.jars().forEach(jar -> to.withArrayProperty("jars").add(jar));
    Map<String, String> options = new TreeMap<>(store.options());
    if (options.containsKey(Options.WRITE_ENDPOINT)) {
      to.put(Options.WRITE_ENDPOINT, options.remove(Options.WRITE_ENDPOINT));
    }
    texts(to, "options", options);
    texts(to, "settings", store.serverSettings());
    Map<String, String> commands = new LinkedHashMap<>(store.commands());
    commands.keySet().removeIf(store::isBuiltIn);
    texts(to, "commands", commands);
    store.upgradeTo().ifPresent(binary -> to.put("upgrade_to", binary));
    store.via().ifPresent(via -> via.write(to));
  }

  private static void texts(ObjectNode to, String table, Map<String, String> values) {
    values.forEach((key, value) -> to.withObjectProperty(table).put(key, value));
  }

  private static void fleet(ObjectNode to, Plan.Fleet fleet) {
    fleet.hosts().forEach(to.putArray("hosts")::add);
    to.put("base_port", fleet.basePort())
        .put("cores", fleet.cores())
        .put("memory", Units.sizeText(fleet.memoryBytes()));
    Tls tls = fleet.tls();
    if (tls != null) {
      to.put("tls_certificate", tls.certificate())
          .put("tls_key", tls.key())
          .put("tls_authority", tls.authority());
    }
  }

  private static void time(ObjectNode to, String key, @Nullable Duration value) {
    if (value != null) {
      to.put(key, Units.timeText(value));
    }
  }
}
